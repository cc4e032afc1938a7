// Package backend acts as a shop's backend in a load run. It posts cues, ends and restarts shows, bans subjects, reads
// the viewer counts and receives webhooks.
package backend

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	// tokenDelay after an end's answer, a new token is dated in a later second than the end.
	tokenDelay = 1100 * time.Millisecond
	// pageSize is the largest that the admin API allows.
	pageSize = "50000"
	// failureReportInterval keeps a failing gateway from filling the output.
	failureReportInterval = 5 * time.Second
)

// Options describes one machine's part of the backend.
type Options struct {
	scenario.Backend
	Clock record.SharedClock
	// Cues, bans and readings begin between StartTime and EndTime.
	StartTime, EndTime time.Time
	AdminToken         string
	// ListLiveGateways returns the admin URLs of the gateways that no fault has killed.
	ListLiveGateways func() []string
	// OnFailure receives one failed attempt every few seconds.
	OnFailure func(error)
}

// Backend makes calls. Its methods are safe for concurrent use, and each returns when its last call has finished.
type Backend struct {
	Options
	httpClient *http.Client
	// nextReportTime is in Unix nanoseconds.
	nextReportTime atomic.Int64
}

// Publisher is the seller's side of one show.
type Publisher interface {
	// ExpectEnd keeps it from reconnecting when the end closes its connection.
	ExpectEnd()
	// Restart connects with a new token.
	Restart() error
}

// New returns a backend that has made no call.
func New(options Options) *Backend {
	transport := &http.Transport{
		// A dial outlives its canceled request. This timeout ends it, and no attempt has a longer one.
		DialContext:  (&net.Dialer{Timeout: slowAnswerTimeout}).DialContext,
		MaxIdleConns: totalIdleConnectionCount, MaxIdleConnsPerHost: idleConnectionCount,
	}
	return &Backend{Options: options, httpClient: &http.Client{Transport: transport}}
}

func (b *Backend) reportFailure(err error) {
	now, reportTime := time.Now(), b.nextReportTime.Load()
	if now.UnixNano() >= reportTime && b.nextReportTime.CompareAndSwap(reportTime, now.Add(failureReportInterval).UnixNano()) {
		b.OnFailure(err)
	}
}

// PostCues posts one show's cues. Each waits for the one before, which gives them an order. A show gets none between an
// end and its restart.
func (b *Backend) PostCues(ctx context.Context, show string, endTimes scenario.EndTimes, random *rand.Rand) (calls []record.Call) {
	if b.CueIntervalS == 0 {
		return nil
	}
	for dueTime := b.StartTime; ; {
		dueTime = dueTime.Add(scenario.FromSeconds(b.CueIntervalS * random.ExpFloat64()))
		if dueTime.After(b.EndTime) || time.Now().After(b.EndTime) || !periodic.Sleep(ctx, time.Until(dueTime)) {
			return calls
		}
		if endTimes.IsEnded(b.Clock.GetOffset(time.Now())) {
			continue
		}
		id, data := BuildCue(show, len(calls))
		body := map[string]any{"id": id, "key": cueKey, "data": data, "ttl_seconds": record.CueLifetime.Seconds()}
		calls = append(calls, b.repeatPost(ctx, answerTimeout, "/v1/shows/"+show+"/cues", body))
	}
}

// RestartShow ends one show at each of endTimes, and starts it again.
func (b *Backend) RestartShow(ctx context.Context, show string, endTimes scenario.EndTimes, publisher Publisher) (calls []record.Call, err error) {
	for _, offset := range endTimes {
		endTime := b.Clock.ConvertToLocal(offset)
		if !periodic.Sleep(ctx, time.Until(endTime)) {
			break
		}
		publisher.ExpectEnd()
		calls = append(calls, b.repeatPost(ctx, slowAnswerTimeout, "/v1/shows/"+show+"/end", struct{}{}))
		restartTime := time.Now().Add(max(tokenDelay, time.Until(endTime.Add(scenario.RestartDelay))))
		if restartTime.After(b.EndTime) || !periodic.Sleep(ctx, time.Until(restartTime)) {
			break
		}
		if err := publisher.Restart(); err != nil {
			return calls, err
		}
	}
	return calls, nil
}

// BanSubjects revokes subjects that no token has.
func (b *Backend) BanSubjects(ctx context.Context, random *rand.Rand) []record.Call {
	if b.BansPerS == 0 {
		return nil
	}
	drawInterval := func() float64 { return random.ExpFloat64() / b.BansPerS }
	return b.runOpenLoop(ctx, drawInterval(), drawInterval, func(index int) record.Call {
		return b.repeatPost(ctx, answerTimeout, "/v1/revocations", map[string]string{"subject": fmt.Sprintf("unused-%d", index)})
	})
}

// ReadAudiences reads the viewer counts of all shows at a fixed interval, with a random phase.
func (b *Backend) ReadAudiences(ctx context.Context, random *rand.Rand) []record.Call {
	if b.AudienceIntervalS == 0 {
		return nil
	}
	return b.runOpenLoop(ctx, random.Float64()*b.AudienceIntervalS, func() float64 { return b.AudienceIntervalS }, func(int) record.Call {
		return b.repeatCall(ctx, slowAnswerTimeout, b.readAllPages)
	})
}

// runOpenLoop starts each call on time, however long the earlier ones take.
func (b *Backend) runOpenLoop(
	ctx context.Context, firstDelayS float64, getIntervalS func() float64, makeCall func(index int) record.Call,
) (calls []record.Call) {
	var tasks sync.WaitGroup
	var mutex sync.Mutex
	for index, dueTime := 0, b.StartTime.Add(scenario.FromSeconds(firstDelayS)); dueTime.Before(b.EndTime) && periodic.Sleep(ctx, time.Until(dueTime)); index++ {
		tasks.Go(func() {
			call := makeCall(index)
			mutex.Lock()
			defer mutex.Unlock()
			calls = append(calls, call)
		})
		dueTime = dueTime.Add(scenario.FromSeconds(getIntervalS()))
	}
	tasks.Wait()
	return calls
}

func (b *Backend) readAllPages(ctx context.Context, gatewayURL string) error {
	for query := (url.Values{"scope": {"global"}, "limit": {pageSize}}); ; {
		pageURL := gatewayURL + "/v1/shows?" + query.Encode()
		_, body, err := b.sendRequest(ctx, http.MethodGet, pageURL, nil)
		if err != nil {
			return err
		}
		var page struct {
			Next string
			// IsComplete is absent from the list of one region.
			IsComplete *bool `json:"is_complete"`
		}
		if err := json.Unmarshal(body, &page); err != nil || page.IsComplete == nil {
			return fmt.Errorf("GET %s: answer = %.100q, expected a page of the global list", pageURL, body)
		}
		if page.Next == "" {
			return nil
		}
		query.Set("after", page.Next)
	}
}
