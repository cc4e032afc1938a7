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
	// a sequenceVector, and then batches.
	streamPath = "/v1/routes"
	// keepaliveInterval is the longest time between two batches, and minBatchInterval the shortest between two with routes.
	keepaliveInterval = 500 * time.Millisecond
	minBatchInterval  = 20 * time.Millisecond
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

// runLink returns once stream has failed or ctx has ended. It calls onBatch after each batch that it has applied.
func (e *Exchange) runLink(ctx context.Context, stream *rpc.Stream, timeout time.Duration, onBatch func()) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, stream.Close)
	l := &link{exchange: e, stream: stream, timeout: timeout}
	l.decoder, l.encoder = gob.NewDecoder(&l.input), gob.NewEncoder(&l.output)
	var sequences sequenceVector
	if err := l.sendMessage(e.table.listSequences()); err != nil {
		return err
	}
	if err := l.receiveMessage(&sequences); err != nil {
		return err
	}
	other := e.table.addPeer(sequences)
	defer e.table.removePeer(other)
	go func() {
		defer cancel()
		l.sendBatches(ctx, other)
	}()
	for {
		var received batch
		if err := l.receiveMessage(&received); err != nil {
			return err
		}
		if err := e.table.applyBatch(time.Now(), other, &received); err != nil {
			return err
		}
		onBatch()
	}
}

func (l *link) sendBatches(ctx context.Context, receiver *peer) {
	for sendTime := (time.Time{}); ; {
		taken := l.exchange.table.takeBatch(time.Now(), receiver)
		if l.sendMessage(taken) != nil {
			return
		}
		if len(taken.Routes) > 0 {
			sendTime = time.Now()
		}
		select {
		case <-ctx.Done():
			return
		case <-periodic.After(keepaliveInterval):
		case <-receiver.hasChanges:
			time.Sleep(time.Until(sendTime.Add(minBatchInterval)))
		}
	}
}

func (l *link) sendMessage(message any) error {
	l.output = bytes.Buffer{} // The first batch can have megabytes.
	if err := l.encoder.Encode(message); err != nil {
		return err
	}
	l.exchange.sentByteCount.Add(uint64(l.output.Len()))
	return l.stream.Send(l.output.Bytes())
}

func (l *link) receiveMessage(message any) error {
	data, err := l.stream.Receive(l.timeout)
	if err != nil {
		return err
	}
	l.input = *bytes.NewBuffer(data)
	return l.decoder.Decode(message)
}
