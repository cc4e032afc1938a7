package consensus

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	linkPath = "/v1/consensus/link"
	// reportTicks is the interval of reports, which also keep a link from its idle timeout.
	reportTicks    = 5
	linkTimeout    = 2 * time.Second
	redialInterval = 100 * time.Millisecond
	// linkQueueLength exceeds the messages that Raft keeps in flight. Raft repeats what is dropped beyond it.
	linkQueueLength = 2048
)

// Each message after the greeting starts with its kind.
const (
	kindReport byte = iota // JSON
	kindRaft               // raftpb.Message
)

// greeting is the first message in each direction.
type greeting struct {
	Index int
	Names []string
}

// link is the stream between two voters, which the one with the lower ID opens.
type link struct {
	stream *rpc.Stream
	queue  chan []byte
	// The Raft loop owns these. The report is zero until the first has arrived.
	openTime time.Time
	report   report
}

func (v *voter) dialLinks(id uint64) error {
	warnings := rate.Sometimes{Interval: time.Minute}
	for v.ctx.Err() == nil {
		ctx, cancel := context.WithCancel(v.ctx)
		timeout := time.AfterFunc(linkTimeout, cancel)
		stream, err := v.options.Client.OpenStream(ctx, v.options.Voters[id-1], linkPath)
		if timeout.Stop(); err == nil {
			err = v.runLink(stream)
		}
		if cancel(); periodic.Sleep(v.ctx, redialInterval) {
			warnings.Do(func() { v.options.Logger.Info("no link to a voter", "address", v.options.Voters[id-1], "error", err) })
		}
	}
	return nil
}

func (v *voter) acceptLink(stream *rpc.Stream) { _ = v.runLink(stream) } // The other end logs the error.

func (v *voter) runLink(stream *rpc.Stream) error {
	var peer greeting
	data, _ := json.Marshal(greeting{int(v.id - 1), v.options.Names})
	err := stream.Send(data)
	if err == nil {
		data, err = stream.Receive(linkTimeout)
	}
	if err != nil {
		return err
	}
	err = json.Unmarshal(data, &peer)
	id := uint64(peer.Index + 1)
	if err != nil || !slices.Equal(peer.Names, v.options.Names) || id == v.id {
		return fmt.Errorf("the peer has index %d in the voters %v, expected another one of %v", peer.Index, peer.Names, v.options.Names)
	}
	l := &link{stream: stream, queue: make(chan []byte, linkQueueLength)}
	ctx, cancel := context.WithCancel(v.ctx)
	defer cancel()
	go l.sendQueue(ctx)
	defer v.inbox.post(func() error {
		if v.links[id] == l {
			delete(v.links, id)
		}
		return nil
	})
	v.inbox.post(func() error {
		v.handleReady() // Its messages rest on what the previous link has acknowledged.
		v.forgetAcknowledgments(id)
		if previous := v.links[id]; previous != nil {
			go previous.stream.Close() // TLS may block in Close.
		}
		v.links[id], l.openTime = l, time.Now()
		v.sendReport(l)
		return nil
	})
	for {
		data, err := stream.Receive(linkTimeout)
		if err != nil {
			return err
		}
		v.inbox.post(func() error {
			if v.links[id] != l {
				return nil
			}
			return v.handleLinkMessage(l, data)
		})
	}
}

func (v *voter) handleLinkMessage(l *link, data []byte) error {
	if data[0] == kindReport {
		if err := json.Unmarshal(data[1:], &l.report); err != nil {
			return err
		}
		v.handleReady()
		return v.reviewReports()
	}
	message := &raftpb.Message{}
	err := proto.Unmarshal(data[1:], message)
	if err == nil {
		v.handleMessage(message)
	}
	return err
}

func (l *link) sendQueue(ctx context.Context) {
	for {
		select {
		case data := <-l.queue:
			_ = l.stream.Send(data) // Receive fails too.
		case <-ctx.Done():
			return
		}
	}
}

func (l *link) enqueueMessage(data []byte) {
	select {
	case l.queue <- data:
	default:
	}
}

func (v *voter) sendMessage(message *raftpb.Message) {
	if l := v.links[message.GetTo()]; l != nil {
		data, _ := proto.MarshalOptions{}.MarshalAppend([]byte{kindRaft}, message) // No field is required.
		l.enqueueMessage(data)
	}
}

func (v *voter) sendReport(l *link) {
	r := v.makeReport()
	r.LinkAge = time.Since(l.openTime)
	data, _ := json.Marshal(r)
	l.enqueueMessage(append([]byte{kindReport}, data...))
}

func (v *voter) sendReports() {
	v.handleReady()
	for _, l := range v.links {
		v.sendReport(l)
	}
}
