package cascade

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"strings"
	"time"
)

// The reasons for which AdmitChild refuses.
var (
	ErrChildToken = errors.New("cascade: node token is not valid for this relay and show")
	ErrLoop       = errors.New("cascade: child does not rank below this relay")
	ErrChildLimit = errors.New("cascade: show has reached this relay's child limit")
)

// childClaims is the content of a node token. The token travels only inside DTLS, to the parent that it names.
type childClaims struct {
	Parent  nodeID       `json:"parent"`
	Child   nodeID       `json:"child"`
	Transit bool         `json:"transit,omitempty"`
	Record  announcement `json:"record"`
}

// childTokenDomain separates node tokens from other signed node messages, and versions them.
const childTokenDomain = "liverelay child 1\x00"

// makeChildToken returns the hexadecimal tag, a dot, and the claims as JSON.
func (m *Manager) makeChildToken(now time.Time, u *upstream, parent candidate) string {
	m.mutex.Lock()
	record := cachedRecord{u.record, u.feed.record.expiry}
	m.mutex.Unlock()
	claims := string(encodeMessage(childClaims{parent.Node, m.self, parent.Transit, record.makeAnnouncement(now)}))
	tag := m.options.Keyring.SignNodeMessage([]byte(childTokenDomain + claims))
	return hex.EncodeToString(tag[:]) + "." + claims
}

func (m *Manager) verifyChildToken(show, token string) (claims childClaims, ok bool) {
	encodedTag, encodedClaims, _ := strings.Cut(token, ".")
	tag, err := hex.DecodeString(encodedTag)
	ok = err == nil && len(tag) == 16 && m.options.Keyring.VerifyNodeMessage([]byte(childTokenDomain+encodedClaims), [16]byte(tag)) &&
		json.Unmarshal([]byte(encodedClaims), &claims) == nil
	return claims, ok && claims.Parent == m.self && claims.Record.Show == show
}

// AdmitChild verifies a child relay's node token and the loop-freedom rule, and returns the feed to send it.
func (m *Manager) AdmitChild(show, token string) (*Feed, error) {
	claims, ok := m.verifyChildToken(show, token)
	if !ok {
		return nil, ErrChildToken
	}
	if !claims.Transit && !mayFeed(&claims.Record.originRecord, m.self, claims.Child) {
		return nil, ErrLoop
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	feed := m.getOrCreateFeed(now, feedKey{show, claims.Transit})
	m.applyAnnouncement(now, feed, claims.Record)
	if feed.childCount >= m.getChildLimit() {
		return nil, ErrChildLimit
	}
	return m.holdFeed(feed, &feed.childCount), nil
}

// getChildLimit is twice the children of an origin in a converged tree. The rest is for re-parenting.
func (m *Manager) getChildLimit() int {
	return 2 * (max(m.options.FanOut, fallbackRankCount) + remoteRootCount*len(m.options.PeerRegions))
}
