package publisher

import (
	"errors"
	"net/http"
	"strings"

	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// The results of ClassifyEnd.
var (
	ErrUnauthorized = errors.New("unauthorized")
	ErrTokenExpired = errors.New("token_expired")
	ErrRevoked      = errors.New("revoked")
	ErrShowEnded    = errors.New("show_ended")
	ErrReplaced     = errors.New("replaced")
	// ErrUnsuitableMedia means that the origin has refused an encoder setting.
	ErrUnsuitableMedia = errors.New("unsuitable_media")
	// ErrGuestRefused means that the token's parent can take no further guest, or that guests would be nested.
	ErrGuestRefused = errors.New("guest_refused")
)

// ClassifyEnd returns the reason of a liverelay gateway's final refusal, or nil if err is no such refusal.
func ClassifyEnd(err error) error {
	refusal, ok := errors.AsType[*signaling.StatusError](err)
	if !ok {
		return nil
	}
	// The backend's own reason is free text, and so is whatever the gateway quotes.
	message, _, _ := strings.Cut(refusal.Message, "; reason: ")
	message, _, _ = strings.Cut(message, `"`)
	isDenied := refusal.Status == http.StatusForbidden || refusal.Status == http.StatusGone
	switch {
	case refusal.Status == http.StatusUnauthorized && strings.Contains(message, "expired"):
		return ErrTokenExpired
	case isDenied && (strings.HasSuffix(message, "the show has ended") || strings.HasSuffix(message, "show_ended")):
		return ErrShowEnded
	case refusal.Status == http.StatusConflict, isDenied && strings.HasSuffix(message, "guests, which is the limit"):
		return ErrGuestRefused
	case isDenied && strings.HasSuffix(message, "revoked"):
		return ErrRevoked
	case isDenied && strings.HasSuffix(message, "has replaced this one"):
		return ErrReplaced
	case refusal.Status == http.StatusUnauthorized, refusal.Status == http.StatusForbidden, isDenied && strings.HasSuffix(message, "unauthorized"):
		return ErrUnauthorized
	case isDenied && strings.HasSuffix(message, "token_expired"):
		return ErrTokenExpired
	case isDenied:
		return ErrUnsuitableMedia
	}
	return nil
}
