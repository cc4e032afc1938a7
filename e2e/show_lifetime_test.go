package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
)

func TestEndedShowSendsNoCachedFrame(t *testing.T) {
	t.Parallel()
	c, endpointURL := startSingleRelay(t, nil)
	first := c.playAsSubject("first")
	c.callAdmin(http.MethodPost, "/v1/shows/"+sdkShow+"/end", nil)
	first.waitForError(client.ErrShowEnded)
	time.Sleep(time.Second) // The end covers the tokens of its whole second.

	token := signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	viewer := c.runViewer(token)
	waitUntil(t, func() error {
		if statistics := viewer.GetStatistics(); statistics.TicketCount == 0 {
			return fmt.Errorf("statistics = %+v, expected tickets", statistics)
		}
		return nil
	})
	if receivesFrame(t, postViewerOffer(t, endpointURL, token), time.Second) {
		t.Error("a WHEP viewer got a frame of the ended show")
	}
	if statistics := viewer.GetStatistics(); statistics.VideoFrameCount > 0 {
		t.Errorf("an SDK viewer got frames of the ended show: %+v", statistics)
	}
	c.startClient("publish", auth.RolePublisher)
	viewer.waitForFrames()
}
