package registry_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// This file has the backend's calls, and the sequential models against which Porcupine checks their histories.

const (
	auctionShow = "auction"
	endedShow   = "ended"
	// All gateways post the same ID for idDuration, with different contents, and sometimes one of the previous IDs.
	idDuration = 400 * time.Millisecond
	// clockTolerance is the error that a call's deadline may have on the registry's clock.
	clockTolerance = 2 * regionDelay
)

type history struct {
	mutex      sync.Mutex
	operations []porcupine.Operation
}

func (h *history) add(input, output any, callTime, returnTime int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.operations = append(h.operations, porcupine.Operation{Input: input, Output: output, Call: callTime, Return: returnTime})
}

type (
	// postInput has the status as its output. An id of 0 deletes the key.
	postInput struct{ id, content int }
	// readInput has the origin's cue as its output.
	readInput struct{}
)

// idModel gives one ID the content of its first post. Its state is that post.
var idModel = porcupine.NondeterministicModel{
	Partition: func(operations []porcupine.Operation) [][]porcupine.Operation {
		return slices.Collect(maps.Values(groupPosts(operations)))
	},
	Init: func() []any { return []any{nil} },
	Step: func(state, input, output any) []any {
		next := cmp.Or(state, input)
		switch {
		case output == 503:
			return []any{state, next}
		case (next != input) != (output == 409):
			return nil
		}
		return []any{next}
	},
}

// keyModel holds the latest cue of the key. It takes the result of mergePosts.
var keyModel = porcupine.NondeterministicModel{
	Init: func() []any { return []any{postInput{}} },
	Step: func(state, input, output any) []any {
		switch {
		case input == readInput{} && output == state:
			return []any{state}
		case input == readInput{}:
			return nil
		case output == 503:
			return []any{state, input}
		}
		return []any{input}
	},
}

func groupPosts(operations []porcupine.Operation) map[int][]porcupine.Operation {
	groups := map[int][]porcupine.Operation{}
	for _, operation := range operations {
		if post, _ := operation.Input.(postInput); post.id != 0 {
			groups[post.id] = append(groups[post.id], operation)
		}
	}
	return groups
}

// mergePosts replaces the posts of each ID by one write, because only the first may take effect. It drops a write that
// was neither confirmed nor read, which keeps the search small.
func mergePosts(operations []porcupine.Operation) (merged []porcupine.Operation) {
	isVisible := map[any]bool{}
	for _, operation := range operations {
		post, _ := operation.Input.(postInput)
		if post.id == 0 {
			merged, isVisible[operation.Output] = append(merged, operation), true
		} else if operation.Output == 204 || operation.Output == 202 {
			isVisible[post] = true
		}
	}
	for _, posts := range groupPosts(operations) {
		write, answerTime := porcupine.Operation{Call: math.MaxInt64}, int64(math.MaxInt64)
		for _, post := range posts {
			if isVisible[post.Input] {
				write.Input, write.Call, write.Return = post.Input, min(write.Call, post.Call), max(write.Return, post.Return)
			}
			if post.Output != 503 {
				answerTime = min(answerTime, post.Return)
			}
		}
		if write.Return = min(write.Return, answerTime); write.Input != nil {
			merged = append(merged, write)
		}
	}
	return merged
}

// postCues also reads the origin's cue after each 204, which must be that of the post or a later one.
func (s *simulation) postCues(ctx context.Context, gatewayIndex int, random *rand.Rand) {
	for ctx.Err() == nil {
		time.Sleep(time.Duration(1+random.IntN(300)) * time.Millisecond)
		gateway, callTime := s.getGateway(gatewayIndex), time.Now()
		post := postInput{4 + int(callTime.Sub(s.startTime)/idDuration) - random.IntN(4)/3*random.IntN(4), random.IntN(2)}
		timeout := callTimeout >> random.IntN(3)
		callContext, cancel := context.WithTimeout(gateway.ctx, timeout)
		var status int
		if random.IntN(8) == 0 {
			post, status = postInput{}, getStatus(gateway.DeleteCue(callContext, auctionShow, "bid"))
		} else {
			status = getStatus(gateway.PostCue(callContext, auctionShow, makeCue(strconv.Itoa(post.id), "bid", post.content)))
		}
		cancel()
		returnTime := time.Now()
		switch status {
		case 503:
			returnTime = callTime.Add(timeout + clockTolerance)
		case 204:
			var held postInput
			for _, c := range s.auctionOrigin.getShowDecision(auctionShow).Cues {
				held.id, _ = strconv.Atoi(c.ID)
				held.content, _ = strconv.Atoi(string(c.Data))
			}
			s.cues.add(readInput{}, held, callTime.UnixNano(), returnTime.UnixNano())
		}
		s.cues.add(post, status, callTime.UnixNano(), returnTime.UnixNano())
	}
}

type (
	// endInput and startInput are times. stateInput has whether the show has ended as its output.
	endInput   int64
	startInput int64
	stateInput struct{}
	endState   struct{ endTime, startTime int64 }
)

var endModel = porcupine.Model{
	Init: func() any { return endState{} },
	Step: func(state, input, output any) (bool, any) {
		next := state.(endState)
		switch input := input.(type) {
		case endInput:
			next.endTime = max(next.endTime, int64(input))
		case startInput:
			next.startTime = max(next.startTime, int64(input))
		default:
			return output == (next.startTime != 0 && next.startTime <= next.endTime), next
		}
		return true, next
	},
}

// endShow repeats the end until it is confirmed, as the replay of its revocation does.
func (s *simulation) endShow(show string, gatewayIndex int, endTime int64) (isConfirmed bool) {
	for s.ctx.Err() == nil {
		gateway := s.getGateway(gatewayIndex)
		ctx, cancel := context.WithTimeout(gateway.ctx, callTimeout)
		err := gateway.EndShow(ctx, show, succession.End{Time: endTime})
		if cancel(); err == nil {
			return true
		}
		time.Sleep(100 * time.Millisecond)
	}
	return false
}

func (s *simulation) postEnds(ctx context.Context, gatewayIndex int, random *rand.Rand) {
	for ctx.Err() == nil {
		time.Sleep(time.Duration(1+random.IntN(4000)) * time.Millisecond)
		callTime, returnTime := time.Now(), int64(math.MaxInt64)
		endTime := callTime.Add(-time.Duration(random.IntN(2000)) * time.Millisecond).UnixMicro()
		if s.endShow(endedShow, gatewayIndex, endTime) {
			returnTime = time.Now().UnixNano()
		}
		s.ends.add(endInput(endTime), nil, callTime.UnixNano(), returnTime)
	}
}

func (s *simulation) readStates(ctx context.Context, gatewayIndex int) {
	for ctx.Err() == nil {
		time.Sleep(100 * time.Millisecond)
		gateway, callTime := s.getGateway(gatewayIndex), time.Now()
		callContext, cancel := context.WithTimeout(gateway.ctx, callTimeout)
		info, err := gateway.FetchShow(callContext, endedShow)
		if cancel(); err == nil {
			s.ends.add(stateInput{}, info.State == control.ShowStateEnded, callTime.UnixNano(), time.Now().UnixNano())
		}
	}
}

// restartEndedShow starts a new publisher each time that the registry has closed the previous one.
func (s *simulation) restartEndedShow(ctx context.Context) {
	origin := s.auctionOrigin
	waitUntil := func(isReached func(map[succession.ConnectionID]succession.CloseReason) bool) bool {
		for ctx.Err() == nil && !isReached(origin.getShowDecision(endedShow).Connections) {
			time.Sleep(20 * time.Millisecond)
		}
		return ctx.Err() == nil
	}
	for ctx.Err() == nil {
		callTime := time.Now().UnixNano()
		report, returnTime := origin.publish(endedShow, false), int64(math.MaxInt64)
		if waitUntil(func(reasons map[succession.ConnectionID]succession.CloseReason) bool {
			_, isDecided := reasons[report.Connection]
			return isDecided
		}) {
			returnTime = time.Now().UnixNano()
		}
		s.ends.add(startInput(report.Publisher.ID), nil, callTime, returnTime)
		if waitUntil(func(reasons map[succession.ConnectionID]succession.CloseReason) bool {
			return reasons[report.Connection] != 0
		}) {
			report.Status = succession.StatusClosed
			origin.Report(report)
			time.Sleep(time.Second)
		}
	}
}

func checkHistory(name string, model porcupine.Model, operations []porcupine.Operation) error {
	if result := porcupine.CheckOperationsTimeout(model, operations, 20*time.Second); result != porcupine.Ok || len(operations) < 100 {
		return fmt.Errorf("the history of %s has %d operations and the result %s, expected at least 100 and Ok", name, len(operations), result)
	}
	return nil
}
