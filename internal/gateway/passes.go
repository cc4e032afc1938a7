package gateway

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
)

// handlePassRequest exchanges a viewer's token for a pass. It calls no other node.
func (g *gateway) handlePassRequest(writer http.ResponseWriter, request *http.Request) error {
	show := request.PathValue("show")
	// Relays check revocations again at each use of the pass.
	token, err := g.authorizeViewer(request)
	if err != nil {
		return err
	}
	if token.Identity.Link.IsConversation() {
		return rpc.NewError(http.StatusForbidden, "a publisher's token gets no pass: join with the token itself")
	}
	if g.HasRevocations != nil && !g.HasRevocations() {
		return newUnavailableError("the revocations are being fetched")
	}
	address, err := findViewerAddress(request, token)
	if err != nil {
		return err
	}
	now := g.GetWallTime()
	lifetime := min(g.PassLifetime, token.Expiry.Sub(now))
	content := pass.Pass{
		Show: cmp.Or(token.Parent, show), Identity: token.Identity, IssueTime: now, Expiry: now.Add(lifetime), Address: address,
		SigningKey: token.SigningKey,
	}
	content.Identity.IsHidden = token.HasHiddenClaim // A parent's pass also plays the parent.
	sealed, secret := content.Seal(g.Keyring)
	certificate, err := g.certificates.FindCertificate(g.Keyring, sealed, secret)
	if err != nil {
		return newUnavailableError(err.Error())
	}
	document := control.PassDocument{
		Version:         control.Version,
		Show:            show,
		Region:          g.Keyring.GetRegion(),
		Sealed:          sealed,
		Secret:          secret[:],
		LifetimeSeconds: int(lifetime / time.Second),
		IPVersion:       6,
		Fingerprint:     string(peer.GetFingerprint(certificate)),
		Relays:          g.pickPassRelays(show),
	}
	if address.Unmap().Is4() {
		document.IPVersion = 4
	}
	writer.Header().Set("Cache-Control", "no-store")
	rpc.WriteJSON(writer, http.StatusOK, document)
	return nil
}

// findViewerAddress returns the token's ip claim, or else the peer's address. A header such as X-Forwarded-For does
// not count: the caller could name a victim, at whom relays would then send keyframes.
func findViewerAddress(request *http.Request, token auth.VerifiedToken) (netip.Addr, error) {
	if token.IP == "" {
		peer, err := netip.ParseAddrPort(request.RemoteAddr)
		return peer.Addr(), err
	}
	address, err := netip.ParseAddr(token.IP)
	if err != nil {
		return address, fmt.Errorf("the token's ip claim is %.64q, expected an IPv4 or IPv6 address", token.IP)
	}
	return address, nil
}

// pickPassRelays returns the relays that a pass for show names, in the order to try them.
func (g *gateway) pickPassRelays(show string) []control.Relay {
	reachable, unreachable := partitionRelays(g.Placer.PickViewerRelays(show, rand.Uint64(), 0), g.IsUnreachable)
	relays := []control.Relay{}
	for _, member := range append(reachable, unreachable...) {
		relays = append(relays, control.Relay{ID: member.ID, Addresses: member.MediaAddresses})
	}
	return relays
}
