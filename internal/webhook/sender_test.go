package webhook

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/showlog"
	"github.com/liverelay/liverelay/internal/native/control"
)

func TestHangingBackendGetsFewConnectionsAndLaterAllEvents(t *testing.T) {
	runWithLiveShow(t, func(r *testRegion) {
		const eventCount = 224
		r.gateways[1].stop()
		var openCount atomic.Int64
		r.onRequest.Store(new(func(request *http.Request) {
			if count := openCount.Add(1); count > maxConnectionCount {
				t.Errorf("%d requests are open, expected at most %d", count, maxConnectionCount)
			}
			<-request.Context().Done()
			openCount.Add(-1)
		}))
		var expected []string
		for index := range eventCount {
			r.log.PublishEntry(showlog.Entry{Show: fmt.Sprint(index), Event: &showlog.Event{
				Sequence: 2, State: control.ShowStateEnded, ReporterRegion: "eu",
				Expiry: time.Now().Add(eventLifetime).UnixMilli(),
			}})
			expected = append(expected, "2 show.ended")
		}
		r.requireEvents(time.Minute)
		r.onRequest.Store(nil)
		r.requireEvents(time.Minute, expected...)
	})
}

func TestCredentialsInTheURLAreSent(t *testing.T) {
	runWithLiveShow(t, func(r *testRegion) {
		r.onRequest.Store(new(func(request *http.Request) {
			if user, password, _ := request.BasicAuth(); user != "shop" || password != "p@ss" {
				t.Errorf("credentials are %q and %q, expected shop and p@ss", user, password)
			}
		}))
		r.isShowEnded.Store(true)
		r.requireEvents(time.Minute, "2998 show.ended operator")
	})
}
