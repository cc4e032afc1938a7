package publisher

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// admittingGateway issues the time as the admission. It renews only during one minute in 30, and only as other.invalid.
type admittingGateway struct{ admission string }

func (g *admittingGateway) RoundTrip(request *http.Request) (*http.Response, error) {
	response := httptest.NewRecorder()
	if request.Header.Get(signaling.AdmissionHeader) != g.admission || time.Now().UTC().Minute()%30 != 0 ||
		g.admission != "" && request.URL.String() != "http://other.invalid/whip/session" {
		response.WriteHeader(http.StatusServiceUnavailable)
		return response.Result(), nil
	}
	g.admission = time.Now().Format(time.RFC3339)
	response.Header().Set(signaling.AdmissionHeader, g.admission)
	response.Header().Set("Location", "http://gateway.invalid/session")
	body, _ := io.ReadAll(request.Body)
	if offer, err := signaling.ParseOffer(string(body), signaling.WHIP); err == nil {
		_, _ = response.WriteString(offer.BuildAnswer(signaling.Transport{
			Credentials: peer.GenerateCredentials(), Fingerprint: peer.FormatFingerprint([32]byte{}),
			Addresses: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7000")},
		}))
	}
	return response.Result(), nil
}

func TestAdmissionStaysValidAlthoughMostRenewalsFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session, err := signaling.Connect(t.Context(), signaling.ClientOptions{
			Protocol: signaling.WHIP, URL: "http://gateway.invalid/whip", Parameters: signaling.NewOfferParameters(),
			HTTPClient: &http.Client{Transport: &admittingGateway{}},
		})
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*signaling.AdmissionLifetime)
		defer cancel()
		keepAdmissionValid(ctx, session, []string{"http://other.invalid/whip?standby=true"}, slog.New(slog.DiscardHandler))
		renewalTime, err := time.Parse(time.RFC3339, session.Admission)
		if age := time.Since(renewalTime); err != nil || age >= signaling.AdmissionLifetime {
			t.Errorf("the admission's age is %v (error %v), expected less than its lifetime", age, err)
		}
	})
}
