package relaylink

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/virtualtime"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// This file runs real Clients and Servers in virtual time, in steps of a millisecond.

const (
	step               = time.Millisecond
	videoFrameInterval = 33 * step
	audioFrameInterval = 20 * step
	gopFrameCount      = 60
	keyframeSize       = 45_000
	deltaFrameSize     = 5_500
	audioFrameSize     = 120
	// showKbps is the sum of those tracks.
	showKbps   = 1540
	udpHeaders = 28
	validToken = "token"
	// viewerBuffer is how much later than the path's delay a frame may arrive and still play.
	viewerBuffer = 600 * time.Millisecond
)

var (
	startTime = time.Unix(1_800_000_000, 0)
	// frameContent is the source of all frames' data. Each frame starts at an offset that depends on its position.
	frameContent = func() []byte {
		content := make([]byte, media.MaxFrameSize+256)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		return content
	}()
)

type network struct {
	*virtualtime.Scheduler
	t       testing.TB
	random  *rand.Rand
	keyring *auth.Keyring
	pairs   []*pair
	shows   []*show
	// bottleneck, if set, is shared by all packets from parents.
	bottleneck *link.Bottleneck
	// isPolicer makes the bottleneck a token bucket, which drops the same packets but delays none.
	isPolicer bool
	// lowerRenditionCount is the number of each show's further video tracks.
	lowerRenditionCount int
}

func newNetwork(t testing.TB, seed uint64) *network {
	return newNetworkWithKeyring(t, seed, authtest.New(t).Keyring)
}

func newNetworkWithKeyring(t testing.TB, seed uint64, keyring *auth.Keyring) *network {
	return &network{
		t: t, Scheduler: virtualtime.New(startTime), random: rand.New(rand.NewPCG(seed, 0)), keyring: keyring,
	}
}

func (n *network) run(duration time.Duration) {
	for range duration / step {
		n.AdvanceTime(step)
		for _, show := range n.shows {
			show.captureFrames(n.Now())
		}
		for _, pair := range n.pairs {
			pair.poll()
		}
	}
}

// datagramQueue is a udpio.Output.
type datagramQueue struct{ datagrams [][]byte }

func (q *datagramQueue) AppendDatagram(_ udpio.Path, size int) []byte {
	q.datagrams = append(q.datagrams, make([]byte, size))
	return q.datagrams[len(q.datagrams)-1]
}

// pair is a parent, a child and the path between them.
type pair struct {
	*network
	server                    *Server
	client                    *Client
	parentOutput, childOutput datagramQueue
	serverDeadline            time.Time

	rtt, jitter                 time.Duration
	lossRatio, duplicationRatio float64
	// pauseEndTimes says for each side when it runs again. Its socket keeps the datagrams until then.
	pauseEndTimes [2]time.Time
	inputs        [2][]udpio.Datagram
	// readDelays is how long each side leaves a datagram in its socket.
	readDelays [2]time.Duration
	// observe, if set, sees each datagram that is sent.
	observe func(sender side, datagram []byte)
}

func (n *network) addPair(rtt time.Duration) *pair {
	p := &pair{network: n, rtt: rtt}
	p.startServer(n.keyring)
	p.startClient(n.keyring)
	n.pairs = append(n.pairs, p)
	return p
}

func (p *pair) startServer(keyring *auth.Keyring) {
	p.server = NewServer(ServerOptions{
		Keyring: keyring, Output: &p.parentOutput, OpenSource: p.openSource, Metrics: NewMetrics(nil),
		Seed: p.random.Uint64(),
	})
}

func (p *pair) startClient(keyring *auth.Keyring) {
	p.client = NewClient(ClientOptions{
		Keyring: keyring, Output: &p.childOutput, Wake: func() {}, Logger: slog.New(slog.DiscardHandler),
	})
}

func (p *pair) openSource(_ udpio.Path, name, token string) (Source, error) {
	for _, show := range p.shows {
		if show.name == name && token == validToken {
			show.openSourceCount++
			return show, nil
		}
	}
	return nil, errors.New("refused")
}

func (p *pair) poll() {
	if !p.Now().Before(p.pauseEndTimes[sideChild]) {
		for _, datagram := range p.takeInput(sideChild) {
			p.client.HandleDatagram(p.Now(), datagram.ReceiveTime, datagram.Data)
		}
		p.client.Poll(p.Now())
	}
	if !p.Now().Before(p.pauseEndTimes[sideParent]) {
		for _, datagram := range p.takeInput(sideParent) {
			_ = p.handleAtServer(&datagram)
		}
		if !p.serverDeadline.IsZero() && !p.Now().Before(p.serverDeadline) {
			p.serverDeadline = p.server.Poll(p.Now())
		}
	}
	p.transmit(sideParent, &p.parentOutput, sideChild)
	p.transmit(sideChild, &p.childOutput, sideParent)
}

func (p *pair) takeInput(receiver side) []udpio.Datagram {
	datagrams, count := p.inputs[receiver], 0
	for count < len(datagrams) && p.Now().Sub(datagrams[count].ReceiveTime) >= p.readDelays[receiver] {
		count++
	}
	p.inputs[receiver] = datagrams[count:]
	return datagrams[:count]
}

func (p *pair) deliverToServer(path udpio.Path, datagram []byte) error {
	return p.handleAtServer(&udpio.Datagram{Path: path, Data: datagram})
}

func (p *pair) handleAtServer(datagram *udpio.Datagram) error {
	needsPoll, err := p.server.HandleDatagram(p.Now(), datagram)
	if needsPoll {
		p.serverDeadline = p.Now()
	}
	return err
}

func (p *pair) transmit(sender side, queue *datagramQueue, receiver side) {
	for index, datagram := range queue.datagrams {
		if len(datagram) > udpio.MaxDatagramSize || !IsDatagram(datagram) {
			p.t.Fatalf("datagram of %d bytes starts with %x, expected a link datagram", len(datagram), datagram[:2])
		}
		if p.observe != nil {
			p.observe(sender, datagram)
		}
		// Events of one instant run in any order, so the datagrams of a burst leave a nanosecond apart.
		departureTime, isAccepted := p.Now().Add(time.Duration(index)), true
		if sender == sideParent && p.bottleneck != nil {
			departureTime, isAccepted = p.bottleneck.SchedulePacket(p.Now(), len(datagram)+udpHeaders)
			if p.isPolicer {
				departureTime = p.Now().Add(time.Duration(index))
			}
		}
		if !isAccepted || p.random.Float64() < p.lossRatio {
			continue
		}
		if p.random.Float64() < p.duplicationRatio {
			p.scheduleArrival(departureTime, receiver, bytes.Clone(datagram))
		}
		p.scheduleArrival(departureTime, receiver, datagram)
	}
	queue.datagrams = queue.datagrams[:0]
}

func (p *pair) scheduleArrival(departureTime time.Time, receiver side, datagram []byte) {
	delay := p.rtt/2 + time.Duration(p.random.Float64()*float64(p.jitter))
	p.ScheduleEvent(departureTime.Sub(p.Now())+delay, func() {
		p.inputs[receiver] = append(p.inputs[receiver], udpio.Datagram{Data: datagram, ReceiveTime: p.Now()})
	})
}

// show is both the parent's Source and the child's Subscriber of one show.
type show struct {
	pair                      *pair
	name                      string
	parentStream, childStream *media.Stream
	subscription              *Subscription
	// phase is the show's time at startTime.
	phase time.Duration

	demand                               Demand
	reportedViewerCount, openSourceCount int
	isClosed, isSuspendedAbove, hasEnded bool

	suspensionCount, latenessCount, gapCount int
	firstFrameTime                           time.Time
	// timelyCounts holds, for each track, the frames captured in each second that arrived in time to play.
	timelyCounts map[trackSecond]int
}

type trackSecond struct {
	track  media.Track
	second int
}

// addShow starts a host at the parent.
func (p *pair) addShow(viewerCount int) *show {
	s := &show{
		pair: p, name: fmt.Sprint("show-", len(p.shows)),
		parentStream: media.NewStream(), childStream: media.NewStream(),
		demand:       Demand{ViewerCount: viewerCount},
		phase:        time.Duration(p.random.IntN(2000)) * step,
		timelyCounts: map[trackSecond]int{},
	}
	s.appendFrame(p.Now(), media.FirstVideoTrack, keyframeSize)
	p.shows = append(p.shows, s)
	return s
}

func (s *show) subscribe(token string) *show {
	s.hasEnded = false
	s.subscription = s.pair.client.Subscribe(Request{
		Parent: netip.MustParseAddrPort("192.0.2.1:1"), Show: s.name, Token: token,
		Stream: s.childStream, Subscriber: s,
	})
	return s
}

func (s *show) captureFrames(now time.Time) {
	elapsed := now.Sub(startTime) + s.phase
	if elapsed%audioFrameInterval == 0 {
		s.appendFrame(now, media.AudioTrack, audioFrameSize)
	}
	if elapsed%(gopFrameCount*videoFrameInterval) == 0 {
		s.appendVideo(now, keyframeSize)
	} else if elapsed%videoFrameInterval == 0 {
		s.appendVideo(now, deltaFrameSize)
	}
}

var renditionDivisors = [media.TrackCount]int{1, 1, 3, 9, 27, 1}

func (s *show) appendVideo(now time.Time, size int) {
	for offset := range media.Track(s.pair.lowerRenditionCount + 1) {
		track := media.FirstVideoTrack + offset
		s.appendFrame(now, track, size/renditionDivisors[track])
	}
}

func (s *show) appendFrame(now time.Time, track media.Track, size int) {
	position := media.Position(1)
	if latest := s.parentStream.GetLatest(track); latest != nil {
		position = latest.Position + 1
	}
	s.parentStream.Append(&media.Frame{
		Track: track, Keyframe: size != deltaFrameSize/renditionDivisors[track], Generation: 1, Position: position,
		Timestamp:   uint32(3 * position),
		CaptureTime: now.UnixMicro(), Data: frameContent[position%256:][:size], ArrivalTime: now,
	})
}

func (s *show) HandleFrame(now time.Time, frame *media.Frame) {
	t := s.pair.t
	if !bytes.Equal(frame.Data, frameContent[frame.Position%256:][:len(frame.Data)]) ||
		frame.Timestamp != uint32(3*frame.Position) {
		t.Fatalf("%s: frame %d of track %d differs from the one sent", s.name, frame.Position, frame.Track)
	}
	if latest := s.childStream.GetLatest(frame.Track); latest != nil && frame.Position != latest.Position+1 {
		s.gapCount++
	}
	if isAppended := s.childStream.Append(frame); !isAppended {
		t.Fatalf("%s: frame %d of track %d is repeated or cannot be decoded", s.name, frame.Position, frame.Track)
	}
	if s.firstFrameTime.IsZero() && frame.Track.IsVideo() {
		s.firstFrameTime = now
	}
	if captureTime := time.UnixMicro(frame.CaptureTime); now.Sub(captureTime) < s.pair.rtt/2+viewerBuffer {
		s.timelyCounts[trackSecond{frame.Track, int(captureTime.Sub(startTime) / time.Second)}]++
	}
}

// countImpairedSeconds counts the seconds from first up to end in which no track of class was complete and in time.
func (s *show) countImpairedSeconds(class trackClass, first, end int) (count int) {
	interval := [...]time.Duration{classAudio: audioFrameInterval, classVideo: videoFrameInterval}[class]
	for second := first; second < end; second++ {
		timelyCount := 0
		for track := range media.Track(media.TrackCount) {
			if classifyTrack(track) == class {
				timelyCount = max(timelyCount, s.timelyCounts[trackSecond{track, second}])
			}
		}
		if timelyCount < int(time.Second/interval) {
			count++
		}
	}
	return count
}

func (s *show) HandleWithdrawal(_ time.Time, track media.Track) {
	s.childStream.WithdrawRendition(track)
}

func (s *show) HandleKeepalive(time.Time)  {}
func (s *show) HandleSuspension(time.Time) { s.suspensionCount++ }
func (s *show) HandleLateness(time.Time)   { s.latenessCount++ }
func (s *show) HandleEnd(time.Time)        { s.hasEnded = true }
func (s *show) ViewerCount() int           { return s.demand.ViewerCount }
func (s *show) Stream() *media.Stream      { return s.parentStream }
func (s *show) SetViewerCount(count int)   { s.reportedViewerCount = count }
func (s *show) Demand() Demand             { return Demand{s.reportedViewerCount, s.demand.IsRedundant} }
func (s *show) IsSuspended() bool          { return s.isSuspendedAbove }
func (s *show) IsClosed() bool             { return s.isClosed }
func (s *show) Close(time.Time)            { s.openSourceCount-- }

func requireAtMost[T int | float64 | time.Duration](t testing.TB, name string, value, limit T) {
	t.Helper()
	t.Logf("%s = %v", name, value)
	if value > limit {
		t.Errorf("%s = %v, expected at most %v", name, value, limit)
	}
}
