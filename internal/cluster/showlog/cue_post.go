package showlog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/media/cue"
)

const (
	// contentionDelay is about the time in which a concurrent post writes its cue or releases its reservations.
	contentionDelay = 20 * time.Millisecond
	// A release is repeated for releaseTimeout. If it is lost, other contents for the ID are refused.
	releaseTimeout    = time.Minute
	releaseRetryDelay = time.Second
	// remoteTimeDivisor gives the reservation and the copy, which each take a round trip to the other regions, equal
	// shares of a post's time.
	remoteTimeDivisor = 2
)

// Reserver reserves the IDs of cues on the stores of one region.
type Reserver interface {
	// ReserveCue returns the show's unexpired cues once a majority of the stores has accepted request.
	ReserveCue(ctx context.Context, request ReserveRequest) ([]cue.Cue, error)
	// ReleaseCue undoes ReserveCue on all stores. The attempt must never write its cue.
	ReleaseCue(ctx context.Context, request ReserveRequest) error
}

// PostCue stores added on a majority of the region's stores, unless they, or those of otherRegions that answer,
// refuse it. It returns the show's unexpired cues, of which the last is added or its earlier post. An error for which
// IsRefusal holds means that nothing was stored. After any other, the cue may still spread.
func (l *Log) PostCue(ctx context.Context, show string, added cue.Cue, otherRegions ...Reserver) ([]cue.Cue, error) {
	cues, err := l.reserveWithRetries(ctx, ReserveRequest{Show: show, Cue: added}, otherRegions)
	if getStatus(err) == statusPostAbandoned {
		return nil, rpc.NewError(http.StatusConflict, "id %q was posted with other data or ttl_seconds by a request "+
			"that did not finish, and whose cue may still fire; repeat that request, or use a new id", added.ID)
	}
	if err != nil {
		return nil, err
	}
	cues = cue.Append(cues, added)
	return cues, l.WriteToStores(ctx, Entry{Show: show, Cue: &cues[len(cues)-1]})
}

// CopyCue stores a cue that another node has accepted, with its times. After a nil result, the region has accepted no
// other content for its ID, and will accept none.
func (l *Log) CopyCue(ctx context.Context, show string, accepted cue.Cue) error {
	if _, err := l.reserveWithRetries(ctx, ReserveRequest{Show: show, Cue: accepted, IsAccepted: true}, nil); err != nil {
		return err
	}
	return l.WriteToStores(ctx, Entry{Show: show, Cue: &accepted})
}

// IsRefusal reports whether err is an *rpc.Error for an ID that is in use, or for a limit.
func IsRefusal(err error) bool {
	status := getStatus(err)
	return status == http.StatusConflict || status == http.StatusTooManyRequests || status == statusPostAbandoned
}

// IsRejection reports whether err is a store's answer to a reservation, and not a failure to get one.
func IsRejection(err error) bool { return rankRejection(err) > 0 }

func getStatus(err error) int {
	if answer, ok := errors.AsType[*rpc.Error](err); ok {
		return answer.Status
	}
	return 0
}

// rankRejection orders the answers by precedence. The end of a contention may turn a 429 into a 409.
func rankRejection(err error) int {
	return 1 + slices.Index([]int{
		http.StatusTooManyRequests, statusPostAbandoned, statusLaterPostPending, statusEarlierPostPending, http.StatusConflict,
	}, getStatus(err))
}

// reserveWithRetries waits for concurrent posts of the same ID until ctx ends. After an error it releases the ID.
func (l *Log) reserveWithRetries(
	ctx context.Context, request ReserveRequest, otherRegions []Reserver,
) ([]cue.Cue, error) {
	required, optional := []Reserver{l}, otherRegions
	var contention error
	for {
		request.AttemptID = cmp.Or(request.AttemptID, rand.Text())
		cues, answered, err := reserveInRegions(ctx, request, required, optional)
		// A region that has reported a concurrent post must also report its end.
		required, optional = append(required, answered...), nil
		if err == nil {
			return cues, nil
		}
		status := getStatus(err)
		isFinal := status != statusEarlierPostPending && status != statusLaterPostPending || ctx.Err() != nil
		if isFinal || status == statusEarlierPostPending {
			for _, region := range append([]Reserver{l}, otherRegions...) {
				go releaseWithRetries(context.WithoutCancel(ctx), region, request)
			}
			request.AttemptID = ""
		}
		if isFinal && ctx.Err() != nil && !IsRejection(err) {
			return nil, cmp.Or(contention, err) // The deadline has cut this round short.
		}
		if isFinal {
			return nil, err
		}
		contention = err
		time.Sleep(contentionDelay)
	}
}

// reserveInRegions needs the consent of each required region, and of each optional one that answers in time.
func reserveInRegions(
	ctx context.Context, request ReserveRequest, required, optional []Reserver,
) (cues []cue.Cue, answered []Reserver, err error) {
	optionalContext := ctx
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		optionalContext, cancel = context.WithTimeout(ctx, time.Until(deadline)/remoteTimeDivisor)
		defer cancel()
	}
	regions := slices.Concat(required, optional)
	results := make([]reserveResult, len(regions))
	var calls sync.WaitGroup
	for index, region := range regions {
		callContext := ctx
		if index >= len(required) {
			callContext = optionalContext
		}
		calls.Go(func() { results[index].cues, results[index].err = region.ReserveCue(callContext, request) })
	}
	calls.Wait()
	for index, result := range results {
		if index >= len(required) {
			if result.err != nil && !IsRejection(result.err) {
				continue
			}
			answered = append(answered, regions[index])
		}
		cues = cue.Merge(time.UnixMilli(request.Cue.PostTime), cues, result.cues)
		if err == nil || rankRejection(result.err) > rankRejection(err) {
			err = result.err
		}
	}
	return cues, answered, err
}

type reserveResult struct {
	cues []cue.Cue
	err  error
}

// ReserveCue implements Reserver.
func (l *Log) ReserveCue(ctx context.Context, request ReserveRequest) (cues []cue.Cue, err error) {
	results := make(chan reserveResult, len(l.storeAddresses))
	for _, address := range l.storeAddresses {
		go func() {
			cues, err := rpc.Call[ReserveRequest, []cue.Cue](ctx, l.rpcClient, address, reservePath, request)
			results <- reserveResult{cues, err}
		}()
	}
	failure := replicated.ErrNoQuorum
	var contentionTimeout <-chan time.Time
	for acceptCount, errorCount := 0, 0; acceptCount < l.QuorumSize(); {
		if len(l.storeAddresses)-errorCount < l.QuorumSize() || getStatus(failure) == http.StatusConflict {
			return nil, failure
		}
		var next reserveResult
		select {
		case next = <-results:
		case <-contentionTimeout: // The deciding store may be silent.
			return nil, failure
		}
		if next.err == nil {
			acceptCount++
			cues = cue.Merge(time.UnixMilli(request.Cue.PostTime), cues, next.cues)
			continue
		}
		errorCount++
		if rankRejection(next.err) > rankRejection(failure) {
			failure = next.err
		} else if !IsRejection(failure) {
			failure = fmt.Errorf("%w; %w", failure, next.err)
		}
		if IsRejection(failure) && !IsRefusal(failure) {
			contentionTimeout = time.After(contentionDelay)
		}
	}
	return cues, nil
}

// ReleaseCue implements Reserver.
func (l *Log) ReleaseCue(ctx context.Context, request ReserveRequest) error {
	errs := make([]error, len(l.storeAddresses))
	var calls sync.WaitGroup
	for index, address := range l.storeAddresses {
		calls.Go(func() {
			_, errs[index] = rpc.Call[ReserveRequest, struct{}](ctx, l.rpcClient, address, releasePath, request)
		})
	}
	calls.Wait()
	return errors.Join(errs...)
}

func releaseWithRetries(ctx context.Context, region Reserver, request ReserveRequest) {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	for delay := releaseRetryDelay; region.ReleaseCue(ctx, request) != nil; delay *= 2 {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}
