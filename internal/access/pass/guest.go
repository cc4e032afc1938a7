package pass

import (
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/native/control"
)

// OpenForJoin is OpenWithVerifier that also accepts a pass for the parent of show. findParent returns that, or "".
func OpenForJoin(
	keyring *auth.Keyring, verifier *auth.TokenVerifier, sealed []byte, show string, wallTime time.Time,
	findParent func(show string) string,
) (Pass, control.Key, error) {
	opened, secret, err := OpenWithVerifier(keyring, verifier, sealed, show, wallTime)
	if !errors.Is(err, ErrInvalid) {
		return opened, secret, err
	}
	if parent := findParent(show); parent != "" {
		opened, secret, err = OpenWithVerifier(keyring, verifier, sealed, parent, wallTime)
		opened.Identity = opened.Identity.LinkToGuest(parent)
	}
	return opened, secret, err
}
