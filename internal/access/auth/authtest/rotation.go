package authtest

import (
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
)

// NewRotatableKeyrings returns two keyrings of one region. rotateRoot applies phases, by default all, of a rotation
// of the root key. It reloads only its argument, so the other keyring keeps the retired keys.
func NewRotatableKeyrings(
	tb testing.TB,
) (keyrings [2]*auth.Keyring, rotateRoot func(keyring *auth.Keyring, phases ...auth.RotationPhase)) {
	requireNoError := (&Deployment{tb: tb}).requireNoError
	directory := auth.KeyDirectory(tb.TempDir())
	path := directory.GetRegionPath(DefaultRegion)
	_, err := directory.GenerateKeys([]string{DefaultRegion})
	requireNoError(err)
	for index := range keyrings {
		keyrings[index], err = auth.LoadKeyring(path)
		requireNoError(err)
	}
	return keyrings, func(keyring *auth.Keyring, phases ...auth.RotationPhase) {
		if len(phases) == 0 {
			phases = []auth.RotationPhase{auth.PhaseStage, auth.PhaseActivate, auth.PhaseRetire}
		}
		for _, phase := range phases {
			_, err := directory.RotateKeys(phase, auth.RotationScope{Root: true})
			requireNoError(err)
		}
		_, err := keyring.Reload(path)
		requireNoError(err)
	}
}
