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
		err := session.RenewAdmission(ctx, session.URL)
		for _, endpointURL := range endpointURLs {
			base, _, _ := strings.Cut(endpointURL, "?")
			if sessionURL := base + "/" + path.Base(session.URL); err != nil && sessionURL != session.URL {
				err = session.RenewAdmission(ctx, sessionURL)
			}
		}
		if err != nil && ctx.Err() == nil {
			logger.Warn("cannot renew the admission", "error", err)
		}
	})
}
