package e2e

import (
	"fmt"
	"testing"

	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

func TestActivatePrintsAWaitThatCoversAdmissions(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireCommand(t, "keys", "generate", "--dir", directory, "--region", "eu")
	requireCommand(t, "keys", "rotate", "stage", "--dir", directory)
	requireContains(t, requireCommand(t, "keys", "rotate", "activate", "--dir", directory),
		fmt.Sprintf("wait for %.0f minutes", signaling.AdmissionLifetime.Minutes()))
}
