package auth

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
)

// Link is how a token relates to a show and its guests. It is zero if the session's show is the token's own, and the
// token has no parent claim. Both fields are results of HashClaim.
type Link struct {
	// Parent is the show whose guests the token may play, or that it joins as a guest.
	Parent [16]byte
	// Participant is the show claim of a publisher's token, and zero for a viewer's.
	Participant [16]byte
}

// IsSet reports whether l is not the zero value.
func (l *Link) IsSet() bool { return l.Parent != [16]byte{} }

// IsConversation reports whether a session that plays has a publisher's token.
func (l *Link) IsConversation() bool { return l.Participant != [16]byte{} }

// RequiresGuest reports whether the token may play show only while that is a guest of Parent.
func (l *Link) RequiresGuest(show string) bool { return l.IsSet() && l.Parent != HashClaim(show) }

// LinkToGuest returns the identity with which a viewer of parent plays its guests.
func (i Identity) LinkToGuest(parent string) Identity {
	i.Link, i.IsHidden = Link{Parent: HashClaim(parent)}, true
	return i
}

// GetLimitedSubject returns the subject hash under which the session limit counts a session of show. Sessions with a
// Link have a limit of their own for each show.
func (i *Identity) GetLimitedSubject(show string) [16]byte {
	if !i.Link.IsSet() || i.SubjectHash == [16]byte{} {
		return i.SubjectHash
	}
	return HashClaim(string(i.SubjectHash[:]) + "\x00" + show)
}

// parseParent returns the parent claim of a publisher's token, or "".
func (c *jwtClaims) parseParent() (parent string, err error) {
	if c.Role != RolePublisher || c.Parent == nil || string(c.Parent) == "null" {
		return "", nil
	}
	if json.Unmarshal(c.Parent, &parent) != nil || ids.ValidateShowName(parent) != nil || parent == c.Show {
		return "", fmt.Errorf("%w: claim parent is %.80s, expected the name of another show", ErrTokenInvalid, c.Parent)
	}
	return parent, nil
}

// setParent makes t the token of show as a guest of parent, unless that is empty.
func (t *VerifiedToken) setParent(parent, show string) {
	if t.Parent = parent; parent != "" {
		t.Identity.Link = Link{Parent: HashClaim(parent), Participant: HashClaim(show)}
	}
}

// VerifyPlayback checks that token lets its holder play show. Besides a viewer's token for show, it accepts that of
// the show's parent, and the publisher's token of another participant. It calls isGuestOf, which reports whether
// show is a guest of parent, only if the result depends on it.
func (v *TokenVerifier) VerifyPlayback(token, show string, now time.Time, isGuestOf func(parent string) bool) (VerifiedToken, error) {
	verified, claims, err := v.verifyAnyScope(token, now)
	if err != nil || claims.Role == RoleViewer && claims.Show == show {
		return verified, err
	}
	parent := cmp.Or(verified.Parent, claims.Show)
	isCandidate := claims.Show != show && claims.Show != "" && (claims.Role == RoleViewer || claims.Role == RolePublisher)
	if !isCandidate || parent != show && !isGuestOf(parent) {
		return VerifiedToken{}, claims.newScopeError(show, RoleViewer)
	}
	verified.Parent, verified.Identity = parent, verified.Identity.LinkToGuest(parent)
	if claims.Role == RolePublisher {
		verified.Identity.Link.Participant = HashClaim(claims.Show)
	}
	return verified, nil
}

// encodedLinkSize is what a Link adds to a ticket: a zero byte, which no show name has, and both hashes.
const encodedLinkSize = 1 + 2*16

func (l *Link) appendTo(output []byte) []byte {
	if !l.IsSet() {
		return output
	}
	return append(append(append(output, 0), l.Parent[:]...), l.Participant[:]...)
}

// cutLink splits a show name from the Link that may follow it.
func cutLink(data []byte) (show string, link Link) {
	if offset := len(data) - encodedLinkSize; offset > 0 && data[offset] == 0 {
		return string(data[:offset]), Link{[16]byte(data[offset+1:]), [16]byte(data[offset+17:])}
	}
	return string(data), link
}
