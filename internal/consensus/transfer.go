package consensus

import (
	"context"
	"errors"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	// snapshotPath sends a snapshot of the present state in messages of any size, and then an empty message.
	snapshotPath    = "/v1/consensus/snapshot"
	transferTimeout = 10 * time.Second
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func (v *voter) serveSnapshot(stream *rpc.Stream) {
	if !v.GetStatus().State.IsVoting() {
		return
	}
	timeout := time.AfterFunc(transferTimeout, stream.Close)
	defer timeout.Stop()
	sendPart := writerFunc(func(data []byte) (int, error) {
		if len(data) == 0 {
			return 0, nil
		}
		timeout.Reset(transferTimeout)
		v.applier.transferTime.Store(time.Now().UnixNano())
		return len(data), stream.Send(data)
	})
	done := make(chan struct{})
	v.applier.inbox.post(func() error {
		write := v.applier.captureSnapshot()
		v.startTask(func() error {
			defer close(done)
			if write(sendPart) == nil {
				_ = stream.Send(nil)
			}
			return nil
		})
		return nil
	})
	select {
	case <-done:
	case <-v.ctx.Done():
	}
}

// FetchSnapshot writes the present state of the voter at address to output.
func FetchSnapshot(ctx context.Context, client *rpc.Client, address string, output io.Writer) error {
	stream, err := client.OpenStream(ctx, address, snapshotPath)
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		data, err := stream.Receive(transferTimeout)
		if err != nil || len(data) == 0 {
			return err
		}
		if _, err := output.Write(data); err != nil {
			return err
		}
	}
}

// handleSnapshotOffer fetches the leader's present state, and then steps the latest offer with that state's position.
func (v *voter) handleSnapshotOffer(offer *raftpb.Message) {
	if offer.GetTerm() < v.term || offer.GetSnapshot().GetMetadata().GetIndex() <= v.node.BasicStatus().GetCommit() {
		_ = v.node.Step(offer) // Raft installs neither.
		return
	}
	isFetching := v.snapshotOffer != nil
	if v.snapshotOffer = offer; isFetching {
		return
	}
	address := v.options.Voters[offer.GetFrom()-1]
	v.startTask(func() error {
		header, err := v.fetchSnapshotFile(address)
		v.options.Logger.Info("fetched a snapshot", "address", address, "index", header.Position.Index, "error", err)
		if err != nil {
			periodic.Sleep(v.ctx, electionTimeout)
		}
		v.inbox.post(func() error {
			if err == nil && getGeneration(header.Position.Term) <= getGeneration(v.snapshotOffer.GetTerm()) {
				v.snapshotOffer.Snapshot = v.storage.makeSnapshot(header.Position)
				_ = v.node.Step(v.snapshotOffer)
				v.handleReady()
			}
			v.storage.inbox.post(v.finishFetch)
			return nil
		})
		return nil
	})
}

func (v *voter) fetchSnapshotFile(address string) (header progress, err error) {
	_, err = writeFile(v.options.Disk, receivedSnapshotFile, func(output io.Writer) error {
		return FetchSnapshot(v.ctx, v.options.Client, address, output)
	})
	if err != nil {
		return header, err
	}
	file, err := v.options.Disk.Open(receivedSnapshotFile)
	if err != nil {
		return header, err
	}
	header, err = verifySnapshot(file)
	return header, errors.Join(err, file.Close())
}

// finishFetch runs on the storage's goroutine, after the installation if there was one.
func (v *voter) finishFetch() error {
	_ = v.options.Disk.Remove(receivedSnapshotFile)
	v.inbox.post(func() error {
		v.snapshotOffer = nil
		return nil
	})
	return nil
}
