package cascade

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/route"
)

// The reasons for which AdmitChild refuses.
var (
	ErrChildToken = errors.New("cascade: node token is not valid for this relay and show")
	ErrLoop       = errors.New("cascade: child does not rank below this relay")
	ErrChildLimit = errors.New("cascade: show has reached this relay's child limit")
)

// childClaims is the content of a node token. The token travels only inside DTLS, to the parent that it names.
type childClaims struct {
	Parent  route.NodeID       `json:"parent"`
	Child   route.NodeID       `json:"child"`
	Transit bool               `json:"transit,omitempty"`
	Route   route.Announcement `json:"route"`
	// IsOnlyParent means that the child knows no relay in its region from which it could pull instead.
	IsOnlyParent bool `json:"only,omitempty"`
	// IsForTransit means that the subscription fills the child's transit feed.
	IsForTransit bool `json:"for_transit,omitempty"`
	// IsLeaf means that the child forwards the show to no relay.
	IsLeaf bool `json:"leaf,omitempty"`
	// IsShortcut is that of the candidate.
	IsShortcut bool `json:"shortcut,omitempty"`
}

// childTokenDomain separates node tokens from other signed node messages, and versions them.
const childTokenDomain = "liverelay child 2\x00"

const childTagSize = 16

// makeChildToken returns the hexadecimal tag, a dot, and the claims as JSON.
func (m *Manager) makeChildToken(now time.Time, u *upstream, parent candidate) string {
	entry := u.route
	m.mutex.Lock()
	if latest := u.feed.source.Route(); latest.CompareVersion(&entry.Route) == 0 {
		entry = *latest
	}
	isOnlyParent := parent.isOnlyParent && !u.feed.isLocalTransit()
	m.mutex.Unlock()
	claims := string(membership.EncodeJSON(childClaims{
		Parent: parent.Node, Child: m.self, Transit: parent.Transit, Route: entry.MakeAnnouncement(now),
		IsOnlyParent: isOnlyParent, IsForTransit: u.feed.transit, IsLeaf: m.isLeaf, IsShortcut: parent.isShortcut,
	}))
	tag := m.options.Keyring.SignNodeMessage([]byte(childTokenDomain + claims))
	return hex.EncodeToString(tag[:]) + "." + claims
}

// openChildToken returns the encoded claims, if a node has signed them with a key that is still accepted.
func (m *Manager) openChildToken(token string) (encodedClaims string, ok bool) {
	encodedTag, encodedClaims, _ := strings.Cut(token, ".")
	tag, err := hex.DecodeString(encodedTag)
	return encodedClaims, err == nil && len(tag) == childTagSize &&
		m.options.Keyring.VerifyNodeMessage([]byte(childTokenDomain+encodedClaims), [childTagSize]byte(tag))
}

func (m *Manager) verifyChildToken(show, token string) (claims childClaims, ok bool) {
	encodedClaims, ok := m.openChildToken(token)
	if !ok {
		return claims, false
	}
	err := json.Unmarshal([]byte(encodedClaims), &claims)
	return claims, err == nil && claims.Parent == m.self && claims.Route.Show == show && claims.Route.Origin != nil
}

// IsAuthorized is false for the feed of a child relay once the key of its node token is retired.
func (f *Feed) IsAuthorized() bool {
	if f.kind != holderChild {
		return true
	}
	_, ok := f.state.manager.openChildToken(f.child.token)
	return ok
}

// AdmitChild verifies a child relay's node token and the loop-freedom rule, and returns the feed to send it.
func (m *Manager) AdmitChild(show, token string) (*Feed, error) {
	claims, ok := m.verifyChildToken(show, token)
	if !ok {
		return nil, ErrChildToken
	}
	if !claims.Transit && !m.mayFeedChild(&claims) {
		return nil, ErrLoop
	}
	now := m.lock()
	defer m.mutex.Unlock()
	feed := m.getOrCreateFeed(now, feedKey{show, claims.Transit})
	feed.source.ApplyRoute(now, claims.Route.MakeEntry(now))
	if childCount := feed.holderCounts[holderChild]; childCount >= m.getChildLimit() || claims.IsShortcut && childCount >= m.options.FanOut {
		return nil, ErrChildLimit
	}
	reference := feed.addHolder(now, holderChild)
	reference.child = &childState{
		token: token, node: claims.Child, hasOtherParents: !claims.IsOnlyParent, isTransit: claims.IsForTransit,
	}
	feed.children = append(feed.children, reference)
	feed.updateAudiences()
	return reference, nil
}

// mayFeedChild extends mayFeed: a leaf ranks below all other relays of its region, whatever its score.
func (m *Manager) mayFeedChild(claims *childClaims) bool {
	switch source := &claims.Route.Route; {
	case m.isLeaf && m.self != source.Origin.NodeID:
		return false
	case claims.IsLeaf && claims.Child.Region == m.self.Region:
		return claims.Child != source.Origin.NodeID
	default:
		return mayFeed(source, m.self, claims.Child)
	}
}

// getChildLimit is twice the children of an origin in a converged tree. The rest is for re-parenting and shortcuts.
func (m *Manager) getChildLimit() int {
	return 2 * (max(m.options.FanOut, fallbackRankCount) + remoteRootCount*len(m.options.PeerRegions))
}
