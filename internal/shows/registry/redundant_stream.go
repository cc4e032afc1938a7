package registry

import (
	"context"
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/shows/state"
)

const (
	// Copies beyond these limits are left out, which costs only their gain.
	maxCopySize     = 64 << 10
	copyQueueLength = 16
	// maxElectionWait is how long a voter keeps a stream before the client's first message, which follows the leader's.
	maxElectionWait = time.Minute
)

// redundantStream is a client's stream to the leader. While it has a spare connection, that carries a copy of each message,
// and the receiver takes whichever arrives first. On one connection, a lost packet delays all messages for over a round
// trip, and a post crosses four such paths. See journal/registry.md.
type redundantStream struct {
	primary *rpc.Stream
	// ctx ends with the primary, and has its error as the cause.
	ctx      context.Context
	hasSpare atomic.Bool

	// A copy starts with the message's number as a uvarint. The primary has every message, so its numbers are implicit.
	sentCount    uint64
	copiesToSend chan [][]byte
	// These hold the messages that only the other connection has carried.
	heldMessages, heldCopies [][]byte

	primaryMessages             chan []byte
	receivedCopies              chan numberedMessage
	primaryCount, receivedCount uint64
	// nextCopy is the latest of receivedCopies.
	nextCopy numberedMessage
}

type numberedMessage struct {
	number uint64
	data   []byte
}

// newRedundantStream reads primary until it fails or ctx ends. The caller has read previousReceivedCount messages.
func newRedundantStream(ctx context.Context, primary *rpc.Stream, previousReceivedCount uint64) *redundantStream {
	ctx, fail := context.WithCancelCause(ctx)
	s := &redundantStream{
		primary: primary, ctx: ctx, primaryCount: previousReceivedCount, receivedCount: previousReceivedCount,
		copiesToSend: make(chan [][]byte, copyQueueLength), primaryMessages: make(chan []byte), receivedCopies: make(chan numberedMessage),
	}
	go func() {
		timeout := state.SessionTimeout
		if previousReceivedCount == 0 {
			timeout = maxElectionWait
		}
		for ; ctx.Err() == nil; timeout = state.SessionTimeout {
			message, err := primary.Receive(timeout)
			if err != nil {
				fail(err)
				return
			}
			select {
			case s.primaryMessages <- message:
			case <-ctx.Done():
			}
		}
	}()
	return s
}

// Close ends both connections.
func (s *redundantStream) Close() { s.primary.Close() }

// Send writes message to both connections. Like SendAlternating and Flush, it never waits for the spare, and is not safe for
// concurrent use.
func (s *redundantStream) Send(message []byte) error {
	s.holdMessage(message)
	return s.Flush()
}

// SendAlternating writes message to one connection, and leaves the other's copy to the next write. So the spare adds no
// packets, and a lost one delays a message only until the next. Flush must follow the last message.
func (s *redundantStream) SendAlternating(message []byte) error {
	if s.holdMessage(message); len(s.heldCopies) > len(s.heldMessages) && s.flushSpare() {
		return nil
	}
	return s.flushPrimary()
}

// Flush writes the message that SendAlternating has held back.
func (s *redundantStream) Flush() error {
	s.flushSpare()
	return s.flushPrimary()
}

func (s *redundantStream) holdMessage(message []byte) {
	s.heldMessages = append(s.heldMessages, message)
	if s.sentCount++; s.hasSpare.Load() && len(message) <= maxCopySize {
		s.heldCopies = append(s.heldCopies, append(binary.AppendUvarint(nil, s.sentCount), message...))
	}
}

func (s *redundantStream) flushSpare() (isQueued bool) {
	copies := s.heldCopies
	if s.heldCopies = nil; len(copies) == 0 {
		return false
	}
	select {
	case s.copiesToSend <- copies:
		return true
	default:
		return false
	}
}

func (s *redundantStream) flushPrimary() error {
	messages := s.heldMessages
	if s.heldMessages = nil; len(messages) == 0 {
		return nil
	}
	return s.primary.Send(messages...)
}

// Receive returns each message once, in order. It is not safe for concurrent use.
func (s *redundantStream) Receive() ([]byte, error) {
	for s.nextCopy.number != s.receivedCount+1 {
		receivedCopies := s.receivedCopies
		if s.nextCopy.number > s.receivedCount { // The spare lacks the messages before it.
			receivedCopies = nil
		}
		select {
		case message := <-s.primaryMessages:
			if s.primaryCount++; s.primaryCount > s.receivedCount {
				s.receivedCount++
				return message, nil
			}
		case s.nextCopy = <-receivedCopies:
		case <-s.ctx.Done():
			return nil, context.Cause(s.ctx)
		}
	}
	s.receivedCount++
	return s.nextCopy.data, nil
}

// runSpare exchanges copies on spare until one of the two connections ends, and closes spare.
func (s *redundantStream) runSpare(spare *rpc.Stream) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	context.AfterFunc(ctx, spare.Close)
	if s.hasSpare.Swap(true) {
		return
	}
	defer s.hasSpare.Store(false)
	go func() {
		for ctx.Err() == nil {
			select {
			case copies := <-s.copiesToSend:
				_ = spare.Send(copies...) // Receive fails too.
			case <-ctx.Done():
			}
		}
	}()
	for ctx.Err() == nil {
		message, err := spare.Receive(state.SessionTimeout)
		number, size := binary.Uvarint(message)
		if err != nil || size <= 0 {
			return
		}
		select {
		case s.receivedCopies <- numberedMessage{number, message[size:]}:
		case <-ctx.Done():
		}
	}
}
