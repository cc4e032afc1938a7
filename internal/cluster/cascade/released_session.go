package cascade

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/relaylink"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// releasedSession pulls one show from a parent of version 0.1.0, which knows child relays only as viewers with node
// credentials. It has its own goroutine and socket.
type releasedSession struct {
	*viewer.Engine
	subscriber       relaylink.Subscriber
	cancel           context.CancelFunc
	keyframeRequests [media.TrackCount]atomic.Bool
}

func startReleasedSession(options *Options, request relaylink.Request) *releasedSession {
	// The keyring has validated its root keys. With a nil Trust the Engine would stop with an error.
	trust, _ := viewer.NewTrust(options.Keyring.GetRootKeys())
	ctx, cancel := context.WithCancel(context.Background())
	session := &releasedSession{subscriber: request.Subscriber, cancel: cancel}
	session.Engine = viewer.New(time.Now(), viewer.Config{
		Regions: [][]netip.AddrPort{{request.Parent}}, Trust: trust, Show: request.Show, Token: request.Token,
		Seed: rand.Uint64(), OnFrame: request.Subscriber.HandleFrame,
		Node: &viewer.NodeOptions{SignJoin: options.Keyring.SignNodeMessage, Stream: request.Stream},
	})
	go func() {
		defer func() { request.Subscriber.HandleEnd(time.Now()) }()
		conn, err := udpio.Listen(udpio.Options{Address: netip.AddrPortFrom(options.LocalAddress, 0)})
		if err != nil {
			options.Logger.Error("upstream socket failed", "show", request.Show, "error", err)
			return
		}
		defer conn.Close()
		_ = udpio.Drive(ctx, conn, session) // Whatever the cause, the upstream tries again.
		session.Leave(time.Now(), conn)
		conn.Flush()
	}()
	return session
}

func (s *releasedSession) HandleDatagram(now time.Time, path udpio.Path, data []byte) {
	s.subscriber.HandleKeepalive(now)
	s.Engine.HandleDatagram(now, path, data)
}

func (s *releasedSession) Poll(now time.Time, output udpio.Output) time.Time {
	for track := range s.keyframeRequests {
		if isRequested := s.keyframeRequests[track].Swap(false); isRequested {
			s.Engine.RequestKeyframe(media.Track(track))
		}
	}
	return s.Engine.Poll(now, output)
}

func (s *releasedSession) RequestKeyframe(track media.Track) { s.keyframeRequests[track].Store(true) }

func (s *releasedSession) Close() { s.cancel() }
