package e2e

import "testing"

func TestIngestTestsAreSkippedWithoutFFmpeg(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	t.Setenv("REQUIRE_TEST_TOOLS", "")
	t.Run("startIngestAt", func(t *testing.T) {
		sdkCluster{t: t}.startIngestAt(nil)
		t.Error("ingest has started without ffmpeg")
	})
}
