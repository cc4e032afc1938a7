package relaylink

import (
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/support/netdelay"
)

// Subscriber gets what a parent sends for one show. The Client's goroutine calls it.
type Subscriber interface {
	// HandleFrame takes ownership of frame. Each track's frames come in order, and a gap ends at a keyframe.
	HandleFrame(now time.Time, frame *media.Frame)
	// HandleKeepalive says that the parent is reachable. It comes about every 50 ms.
	HandleKeepalive(now time.Time)
	// HandleSuspension says that the show is alive, but that congestion on this link or above it keeps its video away.
	// It is repeated every 50 ms.
	HandleSuspension(now time.Time)
	// HandleWithdrawal says that such congestion ends a higher rendition. It is repeated until the track continues.
	HandleWithdrawal(now time.Time, track media.Track)
	// HandleLateness says that this hop has delayed a frame: the parent is slow, or the path needed several repairs.
	// A late host, a late hop above the parent and a congested link do not cause it.
	HandleLateness(now time.Time)
	// HandleEnd says that the parent has refused or ended the subscription, or is unreachable. No call follows.
	HandleEnd(now time.Time)
	// ViewerCount returns the show's audience on this relay and below it.
	ViewerCount() int
}

// Request describes a subscription.
type Request struct {
	Parent      netip.AddrPort
	Show, Token string
	// Stream holds the frames that the parent need not send.
	Stream     *media.Stream
	Subscriber Subscriber
}

// Subscription is a child's side of one show on a connection. Any goroutine may call its exported methods.
type Subscription struct {
	request          Request
	isClosed         atomic.Bool
	keyframeRequests atomic.Uint32

	// Only the Client's goroutine uses the rest.
	id                  subscriptionID
	isAnswered          bool
	requestTimer        requestTimer
	nextUpdateTime      time.Time
	reportedViewerCount uint32
	assemblers          [media.TrackCount]assembler
}

// Close ends the subscription within 50 ms. Until then the Subscriber may still get calls.
func (s *Subscription) Close() { s.isClosed.Store(true) }

// RequestKeyframe passes a request toward the show's host.
func (s *Subscription) RequestKeyframe(track media.Track) { s.keyframeRequests.Or(1 << track) }

func (s *Subscription) handleFragment(now, receiveTime time.Time, body []byte) {
	fragment, ok := parseFragment(body)
	if !ok {
		return
	}
	assembler := &s.assemblers[fragment.track]
	assembler.addFragment(&fragment)
	for frame := assembler.takeFrame(); frame != nil; frame = assembler.takeFrame() {
		frame.ArrivalTime = receiveTime
		s.request.Subscriber.HandleFrame(now, frame)
	}
}

func (s *Subscription) handleWithdrawal(now time.Time, body []byte) {
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack && len(body) > 0; track++ {
		if body[0]&(1<<track) != 0 {
			s.request.Subscriber.HandleWithdrawal(now, track)
		}
	}
}

// takeDueRecord returns the record that the parent should get now. Its body is nil if there is none.
func (s *Subscription) takeDueRecord(now time.Time, delay *netdelay.Meter) (record, error) {
	viewerCount := uint32(s.request.Subscriber.ViewerCount())
	hasChanged := viewerCount != s.reportedViewerCount || s.keyframeRequests.Load() != 0
	if s.isAnswered && !hasChanged && now.Before(s.nextUpdateTime) || !s.isAnswered && !s.requestTimer.takeTransmission(now, delay) {
		return record{}, nil
	}
	s.reportedViewerCount = viewerCount
	if s.isAnswered {
		s.nextUpdateTime = now.Add(refreshInterval)
		return record{recordUpdate, s.id, update{viewerCount, uint8(s.keyframeRequests.Swap(0))}.encode()}, nil
	}
	s.nextUpdateTime = now.Add(keepaliveInterval)
	request := subscribeRequest{viewerCount: viewerCount, show: s.request.Show, token: s.request.Token}
	for track := range media.Track(media.TrackCount) {
		if latest := s.request.Stream.GetLatest(track); latest != nil {
			request.nextPositions[track] = latest.Position + 1
		}
	}
	body, err := request.encode()
	return record{recordSubscribe, s.id, body}, err
}
