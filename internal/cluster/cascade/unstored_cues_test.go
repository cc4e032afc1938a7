package cascade

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/media/cue"
)

// prepareCueImport gives holder one cue, as if it ran version 0.2.0, and counts the copies that importer attempts.
func (d *deployment) prepareCueImport(failureCount int64) (importer, holder *process, copyCount *atomic.Int64) {
	importer, holder = d.getProcess(0, 0, membership.RoleRelay), d.getProcess(0, 1, membership.RoleRelay)
	host, _, _ := net.SplitHostPort(holder.member.NodeAddress) // A pattern with a host overrides the relay's own.
	holder.mux.HandleFunc("POST "+host+origin.ExchangePath, func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(origin.CueList{Cues: []cue.Cue{{ID: "earlier"}}})
	})
	copyCount = new(atomic.Int64)
	synctest.Wait()
	importer.options.CopyCue = func(context.Context, string, cue.Cue) error {
		if copyCount.Add(1) <= failureCount {
			return errors.New("no store quorum")
		}
		return nil
	}
	return importer, holder, copyCount
}

func TestLookupsRepeatOnlyAFailedCueImport(t *testing.T) {
	t.Parallel()
	for failureCount := range int64(2) {
		runDeployment(t, 1, func(t *testing.T, d *deployment) {
			importer, _, copyCount := d.prepareCueImport(failureCount)
			for range 200 {
				if _, err := importer.handleExchange(d.ctx, origin.CueList{Show: testShow}); err != nil {
					t.Fatal(err)
				}
				time.Sleep(100 * time.Millisecond)
			}
			if count := copyCount.Load(); count != failureCount+1 {
				t.Errorf("200 lookups caused %d copies of one cue, expected %d", count, failureCount+1)
			}
		})
	}
}

func TestViewerThatWaitsAtAnOldRelayStartsACueImport(t *testing.T) {
	t.Parallel()
	runDeployment(t, 1, func(t *testing.T, d *deployment) {
		_, holder, copyCount := d.prepareCueImport(0)
		holder.Acquire(testShow)
		time.Sleep(20 * time.Second)
		if count := copyCount.Load(); count != 1 {
			t.Errorf("the cue has %d copies, expected 1", count)
		}
	})
}
