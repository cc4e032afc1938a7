package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"mime"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// maxPendingOffers limits the offers between token verification and the answer. It is 0.4 s of a
// storm of 5,000 joins a second.
const maxPendingOffers = 2048

// deleteTimeout limits the wait for a DELETE's result. A client whose relay has closed the session asks for
// the reason before it reconnects, and that relay may be cut off from the gateway.
const deleteTimeout = 500 * time.Millisecond

// endpoint serves one protocol's endpoint and its sessions (RFC 9725 4).
type endpoint struct {
	*gateway
	protocol signaling.Protocol
}

func (e *endpoint) registerHandlers(mux *http.ServeMux) {
	path := "/v1/shows/{show}/" + string(e.protocol)
	for pattern, handle := range map[string]ShowHandler{
		"POST " + path:                  e.handleOffer,
		"GET " + path:                   handleGet,
		"GET " + path + "/{session}":    handleGet,
		"PATCH " + path + "/{session}":  e.handlePatch,
		"DELETE " + path + "/{session}": e.handleDelete,
	} {
		mux.Handle(pattern, e.addEndReason(handle))
	}
	if e.protocol == signaling.WHEP {
		mux.Handle("POST "+path+"/{session}", ShowHandler(e.handleReport))
		mux.Handle("GET "+path+"/{session}/state", ShowHandler(e.handleSessionStateRequest))
	} else {
		mux.Handle("POST "+path+"/{session}", ShowHandler(e.handleAdmissionRenewal))
		mux.Handle("GET "+path+"/{session}/cues", ShowHandler(e.handleCueRequest))
	}
}

// ShowHandler serves a path that names a valid show. Its error becomes the response.
type ShowHandler func(http.ResponseWriter, *http.Request) error

func (handle ShowHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	err := ids.ValidateShowName(request.PathValue("show"))
	if err == nil {
		err = handle(writer, request)
	}
	if err != nil {
		writeError(writer, err)
	}
}

// handleGet answers without content, as RFC 9725 4.1 requires.
func handleGet(writer http.ResponseWriter, _ *http.Request) error {
	writer.Header().Set("Content-Type", signaling.SDPMediaType)
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (e *endpoint) handleOffer(writer http.ResponseWriter, request *http.Request) error {
	// Reading comes first, so that a slow upload holds no slot.
	body, err := ReadBody(writer, request, signaling.SDPMediaType)
	if err != nil {
		return err
	}
	select {
	case e.offerSlots <- struct{}{}:
		defer func() { <-e.offerSlots }()
	default:
		return newUnavailableError("the gateway is overloaded")
	}
	var token auth.VerifiedToken
	var admission string
	if e.protocol == signaling.WHIP {
		token, admission, err = e.verifyHost(request)
	} else {
		token, err = e.verifyViewer(request)
	}
	if err != nil {
		return err
	}
	creation := signaling.CreateSessionRequest{Protocol: e.protocol, Show: request.PathValue("show")}
	creation.Identity = token.MakeSessionIdentity()
	query := request.URL.Query()
	var isDeferred bool
	for name, flag := range map[string]*bool{"standby": &creation.Standby, "deferred": &isDeferred} {
		if *flag, err = ParseBoolParameter(query, name); err != nil {
			return err
		}
	}
	if isDeferred {
		// A session that the client does not connect would hold a slot, and count toward the session limit.
		return signaling.UnsupportedError("deferred answers are not supported: request a pass, or omit deferred")
	}
	if creation.Limits, err = parseLimits(query); err != nil {
		return err
	}
	offer, err := signaling.ParseOffer(body, e.protocol)
	if err != nil {
		return err
	}
	creation.Negotiation = offer.Negotiation
	var checkpoint revocation.Checkpoint
	if e.protocol == signaling.WHIP {
		creation.Subject, creation.Parent, creation.Settings = token.Subject, token.Parent, token.Settings
		checkpoint = e.CreateCheckpoint(creation.Show, creation.Identity)
		if err = e.admitReconnection(request, &creation); err != nil {
			return err
		}
	}
	var avoidedRelays []ids.RelayID
	for _, name := range query["avoid"] {
		relay, _ := parseSessionName(name)
		avoidedRelays = append(avoidedRelays, relay)
	}
	session, err := e.createSession(e.listOffers(&creation, avoidedRelays))
	if err != nil {
		if e.protocol == signaling.WHEP && !isClientError(err) {
			e.refusals.Inc()
		}
		return err
	}
	sessionName := formatSessionName(session.relay.ID, session.Key)
	if e.protocol == signaling.WHEP {
		e.previousRelays.setRelay(&creation, session.relay.ID)
	} else {
		writer.Header().Set(signaling.AdmissionHeader, admission)
		writer.Header().Set(signaling.FallbackHeader, strconv.FormatBool(!session.isExclusive))
	}
	if session.HostID != 0 {
		value := fmt.Sprintf("%s.%d", appendCheckpoint(sessionName, checkpoint), session.HostID)
		writer.Header().Set(signaling.ReconnectHeader, value)
	}
	WriteAnswer(writer, request, sessionName, offer, session.Local)
	return nil
}

// ParseBoolParameter returns false for an absent parameter.
func ParseBoolParameter(query url.Values, name string) (bool, error) {
	value, err := strconv.ParseBool(query.Get(name))
	if err != nil && query.Has(name) {
		return false, fmt.Errorf("parameter %s is %.40q, expected true or false", name, query.Get(name))
	}
	return value, nil
}

// WriteAnswer reports that offer has created the session sessionName.
func WriteAnswer(writer http.ResponseWriter, request *http.Request, sessionName string, offer *signaling.Offer, local signaling.Transport) {
	writer.Header().Set("Location", buildLocation(request, sessionName))
	writer.Header().Set("Accept-Patch", signaling.FragmentMediaType)
	writeDescription(writer, http.StatusCreated, signaling.SDPMediaType, local, offer.BuildAnswer)
}

// listOffers returns the offers to try, in order. A host first asks each working relay for an exclusive session, so that
// it shares a relay with the show's standby only if there is no other. A relay that is avoided for one session still
// counts as working, after the others, because the outage may have been the host's own.
func (e *endpoint) listOffers(creation *signaling.CreateSessionRequest, avoidedRelays []ids.RelayID) []relayOffer {
	relays := e.pickRelays(creation, avoidedRelays...)
	var offers []relayOffer
	if e.protocol == signaling.WHIP {
		exclusive := *creation
		exclusive.IsExclusive = true
		if len(avoidedRelays) == 1 {
			avoidedRelays = nil
		}
		for _, relay := range relays {
			if e.isRelayWorking(relay.ID, avoidedRelays) {
				offers = append(offers, relayOffer{relay, &exclusive})
			}
		}
	}
	for _, relay := range relays {
		offers = append(offers, relayOffer{relay, creation})
	}
	return offers
}

func (e *endpoint) isRelayWorking(relay ids.RelayID, avoidedRelays []ids.RelayID) bool {
	return !e.IsUnreachable(relay) && !e.failures.hasFailed(relay) && !slices.Contains(avoidedRelays, relay)
}

// countWorkingRelays returns the index of the first relay that is unreachable, has failed or is avoided.
func (e *endpoint) countWorkingRelays(relays []membership.Member, avoidedRelays []ids.RelayID) int {
	for index, relay := range relays {
		if !e.isRelayWorking(relay.ID, avoidedRelays) {
			return index
		}
	}
	return len(relays)
}

func (e *endpoint) pickRelays(
	creation *signaling.CreateSessionRequest, avoidedRelays ...ids.RelayID,
) []membership.Member {
	var relays []membership.Member
	if e.protocol == signaling.WHEP {
		relays = e.Placer.PickViewerRelays(creation.Show, rand.Uint64(), e.previousRelays.getRelay(creation))
	} else {
		relays = e.Placer.PickOrigins(creation.Show)
	}
	relays, unreachable := partitionRelays(relays, e.IsUnreachable)
	relays = e.failures.moveFailedLast(relays, avoidedRelays...)
	if e.protocol == signaling.WHIP && creation.Standby {
		// The primary feed is at the first origin, and a standby must not fail with it or with its zone.
		if count := e.countWorkingRelays(relays, avoidedRelays); count > 1 {
			otherZones, sameZone := partitionRelays(relays[1:count], func(id ids.RelayID) bool {
				return slices.ContainsFunc(relays, func(relay membership.Member) bool { return relay.ID == id && relay.Zone == relays[0].Zone })
			})
			relays = slices.Concat(otherZones, sameZone, relays[:1], relays[count:])
		}
	}
	return append(relays, unreachable...)
}

func (e *endpoint) handlePatch(writer http.ResponseWriter, request *http.Request) error {
	relay, reference, err := e.findSession(request)
	if err != nil {
		return err
	}
	return ServePatch(writer, request, func(update signaling.UpdateSessionRequest) (signaling.SessionState, error) {
		update.SessionReference = reference
		return callSessionRelay[signaling.SessionState](request.Context(), e.gateway, relay, signaling.UpdateSessionPath, update)
	})
}

// ServePatch parses a PATCH of a session, and answers with the result of apply.
func ServePatch(writer http.ResponseWriter, request *http.Request, apply func(signaling.UpdateSessionRequest) (signaling.SessionState, error)) error {
	body, err := ReadBody(writer, request, signaling.FragmentMediaType)
	if err != nil {
		return err
	}
	fragment, err := signaling.ParseFragment(body)
	if err != nil {
		return err
	}
	update := signaling.UpdateSessionRequest{ETag: request.Header.Get("If-Match"), Credentials: fragment.Credentials}
	switch update.ETag {
	case "":
		return rpc.NewError(http.StatusPreconditionRequired, "PATCH requires If-Match with the session's ETag, or * for an ICE restart")
	case "*", `"*"`: // RFC 9725 4.3.3 quotes the wildcard, and RFC 9110 does not.
		update.ETag = ""
	}
	state, err := apply(update)
	switch {
	case err != nil:
	case state.IsRestarted:
		writeDescription(writer, http.StatusOK, signaling.FragmentMediaType, state.Local, fragment.BuildRestart)
	default:
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

func (e *endpoint) handleDelete(writer http.ResponseWriter, request *http.Request) error {
	relay, reference, err := e.findSession(request)
	if err != nil {
		return err
	}
	deletion := signaling.ReportRequest{SessionReference: reference}
	if e.protocol == signaling.WHEP {
		deletion.Report, _ = readReport(writer, request) // The session ends with or without a valid report.
	}
	// The call outlives the request, because a page that is closing does not wait for the response.
	ctx, result := context.WithoutCancel(request.Context()), make(chan error, 1)
	go func() {
		_, err := callSessionRelay[struct{}](ctx, e.gateway, relay, signaling.DeleteSessionPath, deletion)
		result <- err
	}()
	select {
	case err = <-result:
	case <-time.After(deleteTimeout):
		err = errRelaySilent
	}
	if err != nil {
		return err
	}
	fmt.Fprintln(writer, "session ended") // OBS requires status 200, and ffmpeg logs an error without a body.
	return nil
}

// findSession does not verify the token. The relay compares it with the one that it admitted, which
// may have expired since.
func (e *endpoint) findSession(request *http.Request) (relay membership.Member, reference signaling.SessionReference, err error) {
	token, err := GetBearerToken(request)
	if err != nil {
		return relay, reference, err
	}
	relayID, key := parseSessionName(request.PathValue("session"))
	relay, isMember := e.findRelay(relayID)
	if !isMember {
		return relay, reference, rpc.NewError(http.StatusNotFound, "the session's relay is not in this region's membership")
	}
	return relay, signaling.SessionReference{
		Protocol: e.protocol, Show: request.PathValue("show"), Key: key,
		TokenHash: e.Keyring.HashToken(token, request.PathValue("show")),
	}, nil
}

func (g *gateway) findRelay(id ids.RelayID) (relay membership.Member, isMember bool) {
	for _, member := range g.GetMembers() {
		if member.ID == id && member.Role == membership.RoleRelay {
			return member, true
		}
	}
	return relay, false
}

func formatSessionName(relay ids.RelayID, key string) string {
	return fmt.Sprintf("%016x-%s", uint64(relay), key)
}

// parseSessionName returns an ID that no relay has if name is malformed.
func parseSessionName(name string) (relay ids.RelayID, key string) {
	text, key, _ := strings.Cut(name, "-")
	id, _ := strconv.ParseUint(text, 16, 64)
	return ids.RelayID(id), key
}

// GetBearerToken also accepts the Basic password, which is how a client sends https://:TOKEN@host/.
func GetBearerToken(request *http.Request) (string, error) {
	if _, password, _ := request.BasicAuth(); password != "" {
		return password, nil
	}
	fields := strings.Fields(request.Header.Get("Authorization"))
	if len(fields) != 2 || !strings.EqualFold(fields[0], "Bearer") {
		return "", rpc.NewError(http.StatusUnauthorized,
			"the request requires the header Authorization: Bearer TOKEN, or the token as the Basic password")
	}
	return fields[1], nil
}

func (g *gateway) verifyPublisher(request *http.Request, now time.Time) (auth.VerifiedToken, error) {
	token, err := GetBearerToken(request)
	if err != nil {
		return auth.VerifiedToken{}, err
	}
	var verified auth.VerifiedToken
	if auth.IsCompactToken(token) {
		verified, err = g.Keyring.VerifyCompactToken(token, request.PathValue("show"), now)
		if err == nil {
			err = g.Tokens.CheckSigningKey(verified.SigningKey)
		}
	} else {
		verified, err = g.Tokens.VerifyClaims(token, request.PathValue("show"), auth.RolePublisher, now)
	}
	return verified, ConvertTokenError(err)
}

// ConvertTokenError gives an error of a token verifier its HTTP status.
func ConvertTokenError(err error) error {
	switch {
	case errors.Is(err, auth.ErrKeyPending):
		err = newUnavailableError(err.Error())
	case errors.Is(err, auth.ErrTokenScope):
		err = rpc.NewError(http.StatusForbidden, "%v", err)
	case err != nil:
		err = rpc.NewError(http.StatusUnauthorized, "%v", err)
	}
	return err
}

// authorizeViewer verifies the request's viewer token, and refuses it if it is revoked or its show has ended.
func (g *gateway) authorizeViewer(request *http.Request) (auth.VerifiedToken, error) {
	token, err := g.verifyViewer(request)
	if err != nil {
		return token, err
	}
	return token, g.checkAccess(token, request.PathValue("show"))
}

func (g *gateway) checkAccess(token auth.VerifiedToken, show string) error {
	if status := g.GetAccessStatus(token.Identity, show); status != control.StatusOK {
		return rpc.NewError(http.StatusForbidden, "%s", status)
	}
	return nil
}

// ReadBody refuses another media type, and a body of over signaling.MaxSDPSize.
func ReadBody(writer http.ResponseWriter, request *http.Request, expectedType string) (string, error) {
	if mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); mediaType != expectedType {
		return "", rpc.NewError(http.StatusUnsupportedMediaType, "Content-Type is %.60q, expected %s", mediaType, expectedType)
	}
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, signaling.MaxSDPSize))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return "", rpc.NewError(http.StatusRequestEntityTooLarge, "the body exceeds the limit of %d bytes", signaling.MaxSDPSize)
	}
	return string(body), err
}

func writeDescription(writer http.ResponseWriter, status int, mediaType string, local signaling.Transport, build func(signaling.Transport) string) {
	body := build(local)
	writer.Header().Set("Content-Type", mediaType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.Header().Set("ETag", signaling.FormatETag(local.Credentials))
	writer.WriteHeader(status)
	fmt.Fprint(writer, body)
}

// callSessionRelay calls the relay of an existing session, and hides node addresses from the client.
func callSessionRelay[Response any](ctx context.Context, g *gateway, relay membership.Member, path string, request any) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	response, err := rpc.Call[any, Response](ctx, g.RPCClient, relay.NodeAddress, path, request)
	if err != nil && !isClientError(err) {
		g.Logger.Debug("relay call failed", "relay", relay.Name, "error", err)
		err = errRelaySilent
	}
	return response, err
}
