package showlog

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/media/cue"
)

// An entry that has reached one store spreads to all, so a cue can be refused only before it is written. A majority
// of the stores first reserves its ID and size. Two majorities share a store, so two contents never get one ID.
const (
	reservePath = "/v1/shows/reserve-cue"
	// sizeReservationLifetime exceeds the time from a reservation to its write. The ID stays reserved until the cue
	// expires, because a store that is down may hold the cue.
	sizeReservationLifetime = 10 * time.Second
	// maxEntryCount bounds a log of the largest cues to about 1 GB.
	maxEntryCount = 1_000_000
)

type reservation struct {
	cue  cue.Cue
	time time.Time
}

type reserveRequest struct {
	Show string  `json:"show"`
	Cue  cue.Cue `json:"cue"`
}

// PostCue stores added on a majority of the region's stores. It returns the show's unexpired cues, of which the last
// is added or its earlier post. An error for which IsRefusal holds means that nothing was stored. After any other, the
// cue may still spread.
func (l *Log) PostCue(ctx context.Context, show string, added cue.Cue) ([]cue.Cue, error) {
	cues, err := l.reserveCue(ctx, reserveRequest{show, added})
	if err != nil {
		return nil, err
	}
	cues = cue.Append(cues, added)
	return cues, l.WriteToStores(ctx, Entry{Show: show, Cue: &cues[len(cues)-1]})
}

// IsRefusal reports whether err is an *rpc.Error for an ID that is in use, or for a limit.
func IsRefusal(err error) bool {
	refusal, ok := errors.AsType[*rpc.Error](err)
	return ok && (refusal.Status == http.StatusConflict || refusal.Status == http.StatusTooManyRequests)
}

// reserveCue returns the unexpired cues of the stores that have accepted request.
func (l *Log) reserveCue(ctx context.Context, request reserveRequest) (cues []cue.Cue, err error) {
	type result struct {
		cues []cue.Cue
		err  error
	}
	results := make(chan result, len(l.storeAddresses))
	for _, address := range l.storeAddresses {
		go func() {
			cues, err := rpc.Call[reserveRequest, []cue.Cue](ctx, l.rpcClient, address, reservePath, request)
			results <- result{cues, err}
		}()
	}
	failure := replicated.ErrNoQuorum
	for acceptCount, errorCount := 0, 0; acceptCount < l.QuorumSize(); {
		if len(l.storeAddresses)-errorCount < l.QuorumSize() {
			return nil, failure
		}
		next := <-results
		if next.err == nil {
			acceptCount++
			cues = cue.Merge(time.UnixMilli(request.Cue.PostTime), cues, next.cues)
			continue
		}
		errorCount++
		if IsRefusal(next.err) {
			failure = next.err
		} else if !IsRefusal(failure) {
			failure = fmt.Errorf("%w; %w", failure, next.err)
		}
	}
	return cues, nil
}

// handleReserve takes the time from the request, so that all stores agree on which cues have expired.
func (l *Log) handleReserve(_ context.Context, request reserveRequest) ([]cue.Cue, error) {
	if !l.IsSynchronized() {
		return nil, errors.New("the store has not copied the show log of the other stores yet")
	}
	entryCount := l.GetEntryCount()
	show, added, now := request.Show, request.Cue, time.UnixMilli(request.Cue.PostTime)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.removeOldReservations()
	cues := cue.Merge(now, l.cues[show], nil)
	if stored, found := l.FindEntry(Key{show: show, cueID: added.ID}); found {
		return cues, checkRepetition(now, *stored.Cue, added)
	}
	if entryCount >= maxEntryCount {
		return nil, rpc.NewError(http.StatusTooManyRequests, "the show log has reached %d entries", maxEntryCount)
	}
	unwritten := []cue.Cue{added}
	for _, other := range l.reservations[show] {
		if other.cue.ID == added.ID && !other.cue.HasSameContent(added) {
			return nil, checkRepetition(now, other.cue, added)
		}
		if time.Since(other.time) < sizeReservationLifetime {
			unwritten = append(unwritten, other.cue)
		}
	}
	if err := cue.CheckTotalSize(cue.Merge(now, cues, unwritten)); err != nil {
		return nil, rpc.NewError(http.StatusTooManyRequests, "%v", err)
	}
	others := slices.DeleteFunc(l.reservations[show], func(other reservation) bool { return other.cue.ID == added.ID })
	l.reservations[show] = append(others, reservation{added, time.Now()})
	return cues, nil
}

// checkRepetition returns nil if added is a retry of earlier, which has the same ID.
func checkRepetition(now time.Time, earlier, added cue.Cue) error {
	switch {
	case !earlier.HasSameContent(added):
		return rpc.NewError(http.StatusConflict,
			"id %q was posted with other data or ttl_seconds; a player fires each id once, so use a new one", added.ID)
	case earlier.IsExpired(now):
		return rpc.NewError(http.StatusConflict,
			"id %q was posted before, and has expired; a player fires each id once, so use a new one", added.ID)
	default:
		return nil
	}
}

// removeOldReservations requires mutex.
func (l *Log) removeOldReservations() {
	now := time.Now()
	if now.Before(l.nextSweepTime) {
		return
	}
	l.nextSweepTime = now.Add(sizeReservationLifetime)
	for show, reservations := range l.reservations {
		l.reservations[show] = slices.DeleteFunc(reservations, func(r reservation) bool {
			_, isStored := l.FindEntry(Key{show: show, cueID: r.cue.ID})
			return isStored || r.cue.IsExpired(now)
		})
		if len(l.reservations[show]) == 0 {
			delete(l.reservations, show)
		}
	}
}
