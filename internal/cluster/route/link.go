package route

import (
	"bytes"
	"context"
	"encoding/gob"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	// streamPath versions the messages. They are one gob stream in each direction, so a later release can add fields: first
	// a sequenceVector, and then batches. An empty message is a keepalive, and each end starts with one.
	streamPath = "/v1/routes"
	// Keepalives do not wait for the table. A busy relay would otherwise lose its followers, whose new links are more work.
	keepaliveInterval = 500 * time.Millisecond
	// minBatchInterval is the shortest time between two batches with routes.
	minBatchInterval = 20 * time.Millisecond
	// servedLinkTimeout only frees a link. The follower's own timeout is shorter.
	servedLinkTimeout = 5 * time.Second
)

// link keeps the tables of two nodes equal. Both ends do the same.
type link struct {
	exchange *Exchange
	stream   *rpc.Stream
	// timeout is the silence after which the link fails.
	timeout       time.Duration
	input, output bytes.Buffer
	decoder       *gob.Decoder
	encoder       *gob.Encoder
}

// runLink returns once stream has failed or ctx has ended. It calls onProgress with attemptAnswered after the peer's first
// keepalive, and with attemptLinked after its first batch.
func (e *Exchange) runLink(ctx context.Context, stream *rpc.Stream, timeout time.Duration, onProgress func(attemptState)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, stream.Close)
	l := &link{exchange: e, stream: stream, timeout: timeout}
	l.decoder, l.encoder = gob.NewDecoder(&l.input), gob.NewEncoder(&l.output)
	if err := stream.Send(nil); err != nil {
		return err
	}
	go func() {
		defer cancel()
		periodic.Run(ctx, keepaliveInterval, func() {
			if stream.Send(nil) != nil {
				cancel()
			}
		})
	}()
	if _, err := stream.Receive(timeout); err != nil {
		return err
	}
	onProgress(attemptAnswered)
	if err := l.sendMessage(ctx, func() any { return e.table.listSequences() }); err != nil {
		return err
	}
	var other *peer
	err := receiveMessage(ctx, l, func(_ time.Time, sequences *sequenceVector) error {
		other = e.table.addPeer(*sequences)
		return nil
	})
	if err != nil {
		return err
	}
	defer e.table.removePeer(other)
	go func() {
		defer cancel()
		l.sendBatches(ctx, other)
	}()
	applyBatch := func(receiveTime time.Time, received *batch) error {
		return e.table.applyBatch(receiveTime, other, received)
	}
	if err = receiveMessage(ctx, l, applyBatch); err == nil {
		onProgress(attemptLinked)
	}
	for err == nil {
		err = receiveMessage(ctx, l, applyBatch)
	}
	return err
}

func (l *link) sendBatches(ctx context.Context, receiver *peer) {
	var routeSendTime time.Time
	for isFirst := true; ; isFirst = false {
		err := l.sendMessage(ctx, func() any {
			taken := l.exchange.table.takeBatch(time.Now(), receiver)
			if len(taken.Routes) > 0 {
				routeSendTime = time.Now()
			} else if len(taken.Origins) == 0 && !isFirst {
				return nil
			}
			return taken
		})
		if err != nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-periodic.After(keepaliveInterval):
		case <-receiver.hasChanges:
			time.Sleep(time.Until(routeSendTime.Add(minBatchInterval)))
		}
	}
}

// sendMessage sends the result of makeMessage, unless that is nil.
func (l *link) sendMessage(ctx context.Context, makeMessage func() any) error {
	defer func() { l.output = bytes.Buffer{} }() // The first batch can have megabytes.
	err := l.exchange.runExclusively(ctx, func() error {
		if message := makeMessage(); message != nil {
			return l.encoder.Encode(message)
		}
		return nil
	})
	if err != nil || l.output.Len() == 0 {
		return err
	}
	l.exchange.sentByteCount.Add(uint64(l.output.Len()))
	return l.stream.Send(l.output.Bytes())
}

// receiveMessage passes the next message that is no keepalive to handle.
func receiveMessage[Message any](ctx context.Context, l *link, handle func(receiveTime time.Time, message *Message) error) (err error) {
	var data []byte
	for len(data) == 0 {
		if data, err = l.stream.Receive(l.timeout); err != nil {
			return err
		}
	}
	receiveTime := time.Now()
	return l.exchange.runExclusively(ctx, func() error {
		l.input = *bytes.NewBuffer(data)
		var message Message
		if err := l.decoder.Decode(&message); err != nil {
			return err
		}
		return handle(receiveTime, &message)
	})
}

// runExclusively runs work, which must do no I/O, unless ctx ends first. So all links together use at most one core, a lookup
// waits for at most one batch, and a link that has ended leaves the queue. See journal/large-region-regression.md.
func (e *Exchange) runExclusively(ctx context.Context, work func() error) error {
	select {
	case e.workSemaphore <- struct{}{}:
		defer func() { <-e.workSemaphore }()
		return work()
	case <-ctx.Done():
		return ctx.Err()
	}
}
