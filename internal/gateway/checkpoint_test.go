package gateway

import (
	"strings"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
)

func FuzzCutCheckpoint(f *testing.F) {
	for _, text := range []string{"", "01-key", "01-key~", "01-key~5~00", "01-key~x~" + strings.Repeat("0", 32)} {
		f.Add(text, int64(1_800_000_000_000))
	}
	f.Fuzz(func(t *testing.T, text string, checkpointTime int64) {
		sessionName, _, _ := cutCheckpoint(text)
		expected := revocation.Checkpoint{Time: checkpointTime, TokenIDHash: auth.HashClaim(text)}
		name, actual, found := cutCheckpoint(appendCheckpoint(sessionName, expected))
		if name != sessionName || actual != expected || !found {
			t.Errorf("result = %q, %v, %t, expected %q, %v, true", name, actual, found, sessionName, expected)
		}
		if _, _, found := cutCheckpoint(sessionName); found {
			t.Errorf("session name %q has a checkpoint", sessionName)
		}
	})
}
