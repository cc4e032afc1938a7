package publisher

import (
	"context"
	"log/slog"

	"github.com/liverelay/liverelay/internal/support/periodic"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// admissionRenewalInterval lets many renewals fail before the admission expires.
const admissionRenewalInterval = signaling.AdmissionLifetime / 60

// keepAdmissionValid updates session.Admission until ctx ends.
func keepAdmissionValid(ctx context.Context, session *signaling.Session, logger *slog.Logger) {
	if session.Admission == "" {
		return // Other WHIP servers issue none.
	}
	periodic.Run(ctx, admissionRenewalInterval, func() {
		if err := session.RenewAdmission(ctx); err != nil && ctx.Err() == nil {
			logger.Warn("cannot renew the admission", "error", err)
		}
	})
}
