package live

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/egress/egresstest"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

func TestHubPullsOnDemandAndEndsAnAbandonedShow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := media.NewStream()
		frames := egresstest.Generation{StartTime: time.Now(), Duration: 10 * time.Second, Sources: []source.Source{egresstest.NewSynthetic(t, 150)}}.BuildFrames()
		go func() {
			for _, frame := range frames {
				time.Sleep(time.Until(frame.ArrivalTime))
				stream.Append(frame)
			}
		}()
		var pullCount atomic.Int32
		hub := NewHub(t.Context(), Options{
			Source: func(string) (*media.Stream, func()) {
				pullCount.Add(1)
				return stream, func() { pullCount.Add(-1) }
			},
			IsLive: func(string) bool { return true }, FindEndTime: func(string) time.Time { return time.Time{} }, MaxShowCount: 1,
		})
		for range 20 {
			session, err := hub.OpenSession(t.Context(), "show")
			if err != nil {
				t.Fatal(err)
			}
			absence := time.Since(frames[len(frames)-1].ArrivalTime)
			if playlist := session.BuildPlaylist(1); len(playlist.Items) < minSegmentCount || playlist.HasEnded != (absence > maxAbsence) {
				t.Fatalf("after an absence of %v, the playlist is %+v", absence, playlist)
			}
			time.Sleep(4 * time.Second)
		}
		if _, err := hub.OpenSession(t.Context(), "other"); !errors.Is(err, ErrFull) || pullCount.Load() != 1 {
			t.Errorf("a second show gives %v, and %d pulls", err, pullCount.Load())
		}
		if time.Sleep(idleTimeout); pullCount.Load() != 0 {
			t.Error("the show is still pulled without requests")
		}
	})
}
