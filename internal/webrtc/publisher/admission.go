package publisher

import (
	"context"
	"log/slog"
	"path"
	"strings"

	"github.com/liverelay/liverelay/internal/support/periodic"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// admissionRenewalInterval lets many renewals fail before the admission expires.
const admissionRenewalInterval = signaling.AdmissionLifetime / 60

// keepAdmissionValid updates session.Admission until ctx ends. If the session's gateway fails, any of endpointURLs can.
func keepAdmissionValid(ctx context.Context, session *signaling.Session, endpointURLs []string, logger *slog.Logger) {
	if session.Admission == "" {
		return // Other WHIP servers issue none.
	}
	periodic.Run(ctx, admissionRenewalInterval, func() {
		var err error
		for _, sessionURL := range listSessionURLs(session, endpointURLs) {
			if err = session.RenewAdmission(ctx, sessionURL); err == nil {
				break
			}
		}
		if err != nil && ctx.Err() == nil {
			logger.Warn("cannot renew the admission", "error", err)
		}
	})
}

// listSessionURLs returns session.URL, and then its counterparts at the other gateways.
func listSessionURLs(session *signaling.Session, endpointURLs []string) []string {
	sessionURLs := []string{session.URL}
	for _, endpointURL := range endpointURLs {
		base, _, _ := strings.Cut(endpointURL, "?")
		if sessionURL := base + "/" + path.Base(session.URL); sessionURL != session.URL {
			sessionURLs = append(sessionURLs, sessionURL)
		}
	}
	return sessionURLs
}
