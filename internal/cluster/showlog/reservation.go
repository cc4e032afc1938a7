package showlog

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/media/cue"
)

// An entry that has reached one store spreads to all, so a cue can be refused only before it is written. A majority
// of the stores first reserves its ID and size. Two majorities share a store, so two contents never get one ID.
const (
	reservePath = "/v1/shows/reserve-cue"
	releasePath = "/v1/shows/release-cue"
	// sizeReservationLifetime exceeds the time from a reservation to its write. The ID stays reserved for
	// cue.MaxLifetime unless it is released, because a store that is down may hold the cue.
	sizeReservationLifetime = 10 * time.Second
	// maxEntryCount bounds a log of the largest cues to about 1 GB.
	maxEntryCount = 1_000_000

	// Of two concurrent contents for one ID, the earlier post keeps its reservations, and the later releases them.
	statusEarlierPostPending = http.StatusLocked
	statusLaterPostPending   = http.StatusTooEarly
	// statusPostAbandoned reports a reservation that is older than sizeReservationLifetime. Unlike a stored cue, it
	// does not decide a post if a majority of the stores accepts that.
	statusPostAbandoned = http.StatusGone
)

// ReserveRequest names one attempt to reserve a cue's ID.
type ReserveRequest struct {
	Show string  `json:"show"`
	Cue  cue.Cue `json:"cue"`
	// AttemptID limits a release to this attempt. Another attempt with the same content may be writing the cue.
	AttemptID string `json:"attempt_id"`
	// IsAccepted exempts a cue that another node has already accepted from the limits.
	IsAccepted bool `json:"is_accepted"`
}

type reservation struct {
	ReserveRequest
	time time.Time
	// isReleased refuses a copy of the request that arrives after its release.
	isReleased bool
}

// handleReserve takes the time from the request, so that all stores agree on which cues have expired.
func (l *Log) handleReserve(_ context.Context, request ReserveRequest) ([]cue.Cue, error) {
	if !l.IsSynchronized() {
		return nil, errors.New("the store has not copied the show log of the other stores yet")
	}
	entryCount := l.GetEntryCount()
	show, added, now := request.Show, request.Cue, time.UnixMilli(request.Cue.PostTime)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.removeOldReservations()
	cues := cue.Merge(now, l.cues[show], nil)
	if stored, found := l.findFirstPost(show, added); found {
		if request.IsAccepted {
			return cues, cmp.Or(checkRepetition(now, stored, added), l.checkUncontested(show, added))
		}
		return cues, checkRepetition(now, stored, added)
	}
	if entryCount >= maxEntryCount && !request.IsAccepted {
		return nil, rpc.NewError(http.StatusTooManyRequests, "the show log has reached %d entries", maxEntryCount)
	}
	unwritten := []cue.Cue{added}
	var contention error
	for _, other := range l.reservations[show] {
		switch {
		case other.isReleased && other.AttemptID == request.AttemptID:
			return nil, errors.New("the reservation has been released")
		case other.isReleased, added.PostTime-other.Cue.PostTime >= cue.MaxLifetime.Milliseconds():
		case other.Cue.ID == added.ID && !other.Cue.HasSameContent(added):
			if time.Since(other.time) >= sizeReservationLifetime {
				return nil, newContentionError(statusPostAbandoned, added)
			}
			if cue.Compare(other.Cue, added) < 0 {
				return nil, newContentionError(statusEarlierPostPending, added)
			}
			contention = newContentionError(statusLaterPostPending, added)
		case time.Since(other.time) < sizeReservationLifetime:
			unwritten = append(unwritten, other.Cue)
		}
	}
	if err := cue.CheckTotalSize(cue.Merge(now, cues, unwritten)); err != nil && contention == nil && !request.IsAccepted {
		return nil, rpc.NewError(http.StatusTooManyRequests, "%v", err)
	}
	// A request that waits for a later post is recorded too, so that the later post cannot reserve the ID again.
	l.recordReservation(request, false)
	return cues, contention
}

// checkUncontested returns an error if another content for the ID of accepted is stored or reserved. Viewers may fire
// that content, even if accepted is the earlier post. It requires mutex.
func (l *Log) checkUncontested(show string, accepted cue.Cue) error {
	isRival := func(other cue.Cue) bool {
		return other.ID == accepted.ID && !other.HasSameContent(accepted) &&
			accepted.PostTime-other.PostTime < cue.MaxLifetime.Milliseconds()
	}
	if slices.ContainsFunc(l.cuePosts[cueName{show, accepted.ID}], isRival) {
		return rpc.NewError(http.StatusConflict,
			"id %q was also stored with other data or ttl_seconds, which viewers may have fired", accepted.ID)
	}
	if slices.ContainsFunc(l.reservations[show], func(r reservation) bool { return !r.isReleased && isRival(r.Cue) }) {
		return newContentionError(statusLaterPostPending, accepted)
	}
	return nil
}

func (l *Log) handleRelease(_ context.Context, request ReserveRequest) (struct{}, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recordReservation(request, true)
	return struct{}{}, nil
}

// recordReservation replaces the record of the same attempt. It requires mutex.
func (l *Log) recordReservation(request ReserveRequest, isReleased bool) {
	others := slices.DeleteFunc(l.reservations[request.Show], func(other reservation) bool {
		return other.AttemptID == request.AttemptID && other.Cue.ID == request.Cue.ID &&
			other.Cue.HasSameContent(request.Cue)
	})
	l.reservations[request.Show] = append(others, reservation{request, time.Now(), isReleased})
}

func newContentionError(status int, added cue.Cue) error {
	return rpc.NewError(status, "another request is posting id %q with other data or ttl_seconds", added.ID)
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
			_, isStored := l.findFirstPost(show, r.Cue)
			age := now.Sub(r.time)
			return isStored && age >= sizeReservationLifetime || age >= cue.MaxLifetime || r.isReleased && age >= releaseTimeout
		})
		if len(l.reservations[show]) == 0 {
			delete(l.reservations, show)
		}
	}
}
