package hedge

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const answerDelay = 10 * time.Millisecond

// modelServer answers with its index after extraDelay and answerDelay.
type modelServer struct {
	index      int
	extraDelay atomic.Int64
	err        error
	callCount  atomic.Int64
}

func (m *modelServer) answer(ctx context.Context) (int, error) {
	m.callCount.Add(1)
	select {
	case <-time.After(answerDelay + time.Duration(m.extraDelay.Load())):
		return m.index, m.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

type serverList []*Server[*modelServer]

func runWithServers(t *testing.T, test func(t *testing.T, servers serverList)) {
	synctest.Test(t, func(t *testing.T) {
		var servers serverList
		for index := range 3 {
			servers = append(servers, &Server[*modelServer]{Target: &modelServer{index: index}})
		}
		test(t, servers)
		time.Sleep(callTimeout)
	})
}

func (l serverList) call(ctx context.Context) (int, error) {
	return Call(ctx, l, func(ctx context.Context, m *modelServer) (int, error) { return m.answer(ctx) })
}

func (l serverList) requireAnswer(t *testing.T, expectedIndex int, expectedDelay time.Duration) {
	t.Helper()
	startTime := time.Now()
	index, err := l.call(t.Context())
	if delay := time.Since(startTime); err != nil || index != expectedIndex || delay != expectedDelay {
		t.Fatalf("server %d answered after %v with error %v, expected server %d after %v", index, delay, err, expectedIndex, expectedDelay)
	}
}

func TestOnlyTheFirstCallWaitsForADeadServerAndItsReturnIsNoticed(t *testing.T) {
	runWithServers(t, func(t *testing.T, servers serverList) {
		servers[1].Target.extraDelay.Store(int64(answerDelay))
		servers.requireAnswer(t, 0, answerDelay)
		servers[0].Target.extraDelay.Store(int64(time.Hour))
		servers.requireAnswer(t, 1, minDelay+2*answerDelay)
		for range 5 * retryInterval / (2 * answerDelay) {
			servers.requireAnswer(t, 1, 2*answerDelay)
		}
		if first, last := servers[0].Target.callCount.Load(), servers[2].Target.callCount.Load(); first != 6 || last != 0 {
			t.Errorf("the dead server had %d calls and the last one %d, expected 6 and 0", first, last)
		}
		servers[0].Target.extraDelay.Store(0)
		time.Sleep(retryInterval)
		servers.requireAnswer(t, 0, answerDelay)
		servers.requireAnswer(t, 0, answerDelay)
	})
}

func TestLateAnswerRestoresAServer(t *testing.T) {
	runWithServers(t, func(t *testing.T, servers serverList) {
		servers[0].Target.extraDelay.Store(int64(2 * maxDelay))
		servers.requireAnswer(t, 1, maxDelay+answerDelay)
		servers[0].Target.extraDelay.Store(0)
		time.Sleep(2 * maxDelay)
		servers.requireAnswer(t, 0, answerDelay)
	})
}

func TestErrorsLeadToTheNextServerUnlessFinal(t *testing.T) {
	errUnavailable, errForbidden := errors.New("unavailable"), errors.New("forbidden")
	runWithServers(t, func(t *testing.T, servers serverList) {
		servers[0].Target.err = errUnavailable
		servers.requireAnswer(t, 1, 2*answerDelay)
		servers[1].Target.err = MarkFinal(errForbidden)
		if _, err := servers.call(t.Context()); !errors.Is(err, errForbidden) || servers[2].Target.callCount.Load() != 0 {
			t.Errorf("err = %v, expected %v without a call of the last server", err, errForbidden)
		}
		servers[1].Target.err, servers[2].Target.err = errUnavailable, errUnavailable
		if _, err := servers.call(t.Context()); !errors.Is(err, errUnavailable) {
			t.Errorf("err = %v, expected %v", err, errUnavailable)
		}
	})
}

func TestCallEndsWithItsContext(t *testing.T) {
	runWithServers(t, func(t *testing.T, servers serverList) {
		ctx, cancel := context.WithTimeout(t.Context(), answerDelay/2)
		defer cancel()
		if _, err := servers.call(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("err = %v, expected %v", err, context.DeadlineExceeded)
		}
	})
}
