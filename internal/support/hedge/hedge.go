// Package hedge calls the first working one of several servers, and remembers those that have failed, so that only the
// first calls after a server's death wait for it.
package hedge

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// The next server is called after latencyFactor times the present one's usual latency, within these limits.
	latencyFactor = 4
	minDelay      = 50 * time.Millisecond
	maxDelay      = 250 * time.Millisecond
	// retryInterval separates the calls that test a failed server. No caller waits for them.
	retryInterval = time.Second
	// callTimeout ends a call that another server's answer has overtaken.
	callTimeout = 10 * time.Second
)

// FinalError is an error that every server would return.
type FinalError struct{ error }

// MarkFinal makes Call return err without calling another server.
func MarkFinal(err error) error { return FinalError{err} }

// MarkFinalStatus marks err as final if the HTTP statusCode refuses the credentials, which all servers judge alike.
func MarkFinalStatus(err error, statusCode int) error {
	if statusCode == http.StatusUnauthorized || statusCode == http.StatusForbidden {
		return MarkFinal(err)
	}
	return err
}

func (e FinalError) Unwrap() error { return e.error }

// Server is a target with its recent results. It is safe for concurrent use.
type Server[Target any] struct {
	Target Target

	mutex sync.Mutex
	// latency is smoothed, and 0 before the first answer.
	latency time.Duration
	// answerTime is the latest answer. retryTime is zero unless the server has failed since.
	answerTime, retryTime time.Time
}

func (s *Server[Target]) getDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return min(max(cmp.Or(latencyFactor*s.latency, maxDelay), minDelay), maxDelay)
}

func (s *Server[Target]) recordAnswer(startTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.answerTime, s.retryTime = time.Now(), time.Time{}
	sample := s.answerTime.Sub(startTime)
	s.latency = (7*cmp.Or(s.latency, sample) + sample) / 8
}

// recordFailure counts only if the server has answered no other call since startTime.
func (s *Server[Target]) recordFailure(startTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.retryTime.IsZero() && !s.answerTime.After(startTime) {
		s.retryTime = time.Now().Add(retryInterval)
	}
}

func (s *Server[Target]) hasFailed() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.retryTime.IsZero()
}

// takeRetry reports whether the caller should test the failed server.
func (s *Server[Target]) takeRetry() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isDue := !s.retryTime.IsZero() && !time.Now().Before(s.retryTime)
	if isDue {
		s.retryTime = time.Now().Add(retryInterval)
	}
	return isDue
}

// orderServers returns the failed servers last, except the first retryCount: those precede the first working server
// and are due for a test.
func orderServers[Target any](servers []*Server[Target]) (ordered []*Server[Target], retryCount int) {
	var working, failed []*Server[Target]
	for _, server := range servers {
		switch {
		case len(working) == 0 && server.takeRetry():
			ordered = append(ordered, server)
		case server.hasFailed():
			failed = append(failed, server)
		default:
			working = append(working, server)
		}
	}
	return slices.Concat(ordered, working, failed), len(ordered)
}

// Call returns the first result of call without an error, or with a FinalError. It tries servers, which must not be
// empty, in their order: the next after an error, or when the answer is late. An overtaken call continues for up to
// callTimeout, because its answer shows that the server works.
func Call[Target, Result any](
	ctx context.Context, servers []*Server[Target], call func(context.Context, Target) (Result, error),
) (none Result, err error) {
	if len(servers) == 1 {
		return call(ctx, servers[0].Target)
	}
	type outcome struct {
		index  int
		result Result
		err    error
	}
	ordered, retryCount := orderServers(servers)
	outcomes := make(chan outcome, len(ordered))
	var startTimes []time.Time
	startCall := func() {
		index, startTime := len(startTimes), time.Now()
		startTimes = append(startTimes, startTime)
		callCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
		go func() {
			defer cancel()
			result, err := call(callCtx, ordered[index].Target)
			if isAnswer(err) {
				ordered[index].recordAnswer(startTime)
			} else {
				ordered[index].recordFailure(startTime)
			}
			outcomes <- outcome{index, result, err}
		}()
	}
	for range retryCount {
		startCall()
	}
	for failureCount := 0; failureCount < len(ordered) && ctx.Err() == nil; {
		var timeout <-chan time.Time
		if index := len(startTimes); index < len(ordered) {
			startCall()
			timeout = time.After(ordered[index].getDelay())
		}
		select {
		case <-ctx.Done():
		case <-timeout:
		case next := <-outcomes:
			if isAnswer(next.err) {
				for index := range next.index {
					ordered[index].recordFailure(startTimes[index])
				}
				return next.result, next.err
			}
			failureCount++
			err = errors.Join(err, next.err)
		}
	}
	return none, errors.Join(err, ctx.Err())
}

func isAnswer(err error) bool { return err == nil || errors.As(err, new(FinalError)) }
