package signaling

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
)

// requestTimeout limits each HTTP exchange of a client.
const requestTimeout = 15 * time.Second

// AdmissionHeader carries a proof in the answer to a WHIP offer. A host that repeats it in a later offer is admitted
// although its token has expired since.
const AdmissionHeader = "Liverelay-Admission"

// FallbackHeader is "true" in the answer to a WHIP offer if the host may share its relay with its standby, or the reverse.
const FallbackHeader = "Liverelay-Fallback"

// RegionHeader names the gateway's region in each of its responses.
const RegionHeader = "Liverelay-Region"

// CheckpointSeparator precedes each field of the checkpoint in a value of ReconnectHeader. Gateways that know no
// checkpoint send it to the relay as part of the session's key.
const CheckpointSeparator = "~"

// ReconnectHeader carries an opaque value in the answer to a WHIP offer. A host that has sent media in that session puts
// the value into ReconnectParameter of its next offers, so that it does not count as a later host.
const (
	ReconnectHeader    = "Liverelay-Reconnect"
	ReconnectParameter = "reconnect"
)

// AdmissionLifetime is how long an admission lasts without a renewal. Every revocation is enforced for longer, and a
// revoked host gets no renewal, so it cannot return when its revocation expires.
const AdmissionLifetime = time.Hour

// BuildEndpointURL returns the WHIP or WHEP endpoint of a show on a liverelay gateway.
func BuildEndpointURL(gatewayURL, show string, protocol Protocol) string {
	return strings.TrimRight(gatewayURL, "/") + "/v1/shows/" + url.PathEscape(show) + "/" + string(protocol)
}

// BuildPublisherURLs returns the WHIP endpoint of a show on each gateway.
func BuildPublisherURLs(gatewayURLs []string, show string, isStandby bool) (endpointURLs []string) {
	for _, gatewayURL := range gatewayURLs {
		endpointURL := BuildEndpointURL(gatewayURL, show, WHIP)
		if isStandby {
			endpointURL += "?standby=true"
		}
		endpointURLs = append(endpointURLs, endpointURL)
	}
	return endpointURLs
}

// StatusError is an HTTP response whose status is not 2xx.
type StatusError struct {
	Status     int
	Message    string
	RetryAfter time.Duration // Zero if the header is absent.
	Region     string        // The value of RegionHeader, which is empty unless a liverelay gateway has answered.
}

func (e *StatusError) Error() string {
	return fmt.Sprintf("HTTP %d %s: %.300q", e.Status, http.StatusText(e.Status), e.Message)
}

// ClientOptions describes the session that Connect creates.
type ClientOptions struct {
	Protocol Protocol
	// URL is the endpoint on any WHIP or WHEP server.
	URL string
	// Token is the bearer token, or empty.
	Token string
	// Admission is that of the host's previous Session, or empty.
	Admission string
	// HTTPClient is optional. Without it, each request has a connection of its own.
	HTTPClient *http.Client
	// Certificate is generated if nil. Sessions may share one.
	Certificate *tls.Certificate
	// Parameters is the offer. Start from NewOfferParameters.
	Parameters rtpmedia.Parameters
}

// Session is a client's WHIP or WHEP session.
type Session struct {
	// PeerConfig lacks only Endpoint and Wake for peer.New.
	PeerConfig peer.Config
	// Parameters is the result of the negotiation.
	Parameters rtpmedia.Parameters
	// URL is the session's resource, for PATCH and DELETE.
	URL string
	// Admission is the value of AdmissionHeader, or empty.
	Admission string
	// Reconnect is the value of ReconnectHeader, or empty.
	Reconnect string
	// IsFallback is the value of FallbackHeader.
	IsFallback bool
	// Region is the value of RegionHeader, or empty.
	Region string
	// HTTPClient sends the session's further requests. It starts as that of ClientOptions.
	HTTPClient *http.Client
	token      string
}

// Connect posts an offer and parses the answer. A refusal wraps *StatusError.
func Connect(ctx context.Context, options ClientOptions) (session *Session, err error) {
	if options.Certificate == nil {
		if options.Certificate, err = peer.GenerateCertificate(); err != nil {
			return nil, err
		}
	}
	local := Transport{Credentials: peer.GenerateCredentials(), Fingerprint: peer.GetFingerprint(options.Certificate)}
	session = &Session{HTTPClient: options.HTTPClient, token: options.Token}
	header := http.Header{"Content-Type": {SDPMediaType}}
	if options.Admission != "" {
		header.Set(AdmissionHeader, options.Admission)
	}
	offer := BuildOffer(options.Protocol, local, options.Parameters)
	response, body, err := session.sendRequest(ctx, http.MethodPost, options.URL, header, offer)
	if err != nil {
		return nil, err
	}
	location, err := response.Location()
	if err != nil {
		return nil, fmt.Errorf("%s response: %w", options.Protocol, err)
	}
	// A reverse proxy may remove a path prefix without telling the gateway.
	if directory, name := path.Split(location.Path); directory != "/" && strings.HasSuffix(response.Request.URL.Path+"/", directory) {
		location.Path = response.Request.URL.Path + "/" + name
	}
	session.URL, session.Admission = location.String(), response.Header.Get(AdmissionHeader)
	session.Reconnect, session.Region = response.Header.Get(ReconnectHeader), response.Header.Get(RegionHeader)
	session.IsFallback = response.Header.Get(FallbackHeader) == "true"
	answer, err := parseAnswer(body, options.Protocol, options.Parameters)
	if err != nil {
		return nil, fmt.Errorf("%s answer: %w", options.Protocol, err)
	}
	session.Parameters = answer.parameters
	session.PeerConfig = peer.Config{
		Controlling: true, Local: local.Credentials, Remote: answer.transport.Credentials, RemoteCandidates: answer.candidates,
		DTLSClient: answer.setup != "active", Certificate: options.Certificate, RemoteFingerprint: answer.transport.Fingerprint,
		KeepDTLS: options.Protocol == WHIP,
	}
	return session, nil
}

// RestartICE signals an ICE restart and returns the arguments for peer.Peer.RestartICE.
func (s *Session) RestartICE(ctx context.Context) (local, remote peer.Credentials, err error) {
	local = peer.GenerateCredentials()
	request := Fragment{mid: cmp.Or(s.Parameters.Audio.MID, s.Parameters.Video.MID)}.BuildRestart(Transport{Credentials: local})
	_, body, err := s.sendRequest(ctx, http.MethodPatch, s.URL, http.Header{"Content-Type": {FragmentMediaType}, "If-Match": {"*"}}, request)
	if err != nil {
		return local, remote, err
	}
	fragment, err := ParseFragment(body)
	if err = cmp.Or(err, fragment.Credentials.Validate()); err != nil {
		return local, remote, fmt.Errorf("response to the ICE restart: %w", err)
	}
	return local, fragment.Credentials, nil
}

// RenewAdmission replaces Admission with one that lasts for AdmissionLifetime from now. sessionURL is URL, or its
// counterpart at a gateway of any region.
func (s *Session) RenewAdmission(ctx context.Context, sessionURL string) error {
	response, _, err := s.sendRequest(ctx, http.MethodPost, sessionURL, http.Header{AdmissionHeader: {s.Admission}}, "")
	if err == nil {
		s.Admission = cmp.Or(response.Header.Get(AdmissionHeader), s.Admission)
	}
	return err
}

// Delete ends the session.
func (s *Session) Delete(ctx context.Context) error {
	_, _, err := s.sendRequest(ctx, http.MethodDelete, s.URL, http.Header{}, "")
	return err
}

func (s *Session) sendRequest(ctx context.Context, method, requestURL string, header http.Header, body string) (*http.Response, string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, requestURL, strings.NewReader(body))
	if err != nil {
		return nil, "", err
	}
	request.Header = header
	// A kept connection may have died with its gateway, and a timeout would not close it.
	request.Close = s.HTTPClient == nil
	if s.token != "" {
		header.Set("Authorization", "Bearer "+s.token)
	}
	response, err := cmp.Or(s.HTTPClient, http.DefaultClient).Do(request)
	if err != nil {
		return nil, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, MaxSDPSize+1))
	if err == nil && response.StatusCode/100 != 2 {
		seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16)
		err = &StatusError{
			Status: response.StatusCode, Message: strings.TrimSpace(string(content)),
			RetryAfter: time.Duration(seconds) * time.Second, Region: response.Header.Get(RegionHeader),
		}
	}
	if err != nil {
		return nil, "", fmt.Errorf("%s %s: %w", method, request.URL.Redacted(), err)
	}
	return response, string(content), nil
}
