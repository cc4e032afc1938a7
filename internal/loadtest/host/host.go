// Package host publishes a scenario's shows over WHIP, each from an emulated device.
package host

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/emulator"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
)

const (
	// ConnectTime is how long before its first frame a host starts its WHIP exchange.
	ConnectTime = time.Second
	// uplinkQueueTime is the length of the drop-tail queue of an uplink with a rate limit.
	uplinkQueueTime = time.Second
)

// Options describes one host.
type Options struct {
	// Worker is nil if another machine publishes the show. The Host then only describes it.
	Worker  *emulator.Worker
	Show    string
	Encoder *scenario.Encoder
	Random  *rand.Rand
	// URLs are the show's WHIP endpoints, in order of preference.
	URLs       []string
	SignToken  func() (string, error)
	HTTPClient *http.Client
	FindOrigin func(mediaAddress netip.AddrPort) Origin
	// SilenceTimeout, if not 0, replaces the publisher's default.
	SilenceTimeout time.Duration
	// The scored time is from the SharedClock's StartTime to EndTime. LiveTime is the first frame of a show without
	// starts_at_s.
	record.SharedClock
	EndTime, LiveTime time.Time
}

// Origin is a relay as one publisher reaches it.
type Origin struct {
	Node record.NodeIndex
	// BackboneDelay applies each way to an origin in another region.
	BackboneDelay time.Duration
}

// Host publishes one show, and reconnects whenever its connection fails. It is an emulator.Client.
type Host struct {
	options   Options
	ctx       context.Context
	device    *emulator.Device
	uplink    *emulator.Interface
	publisher publisher.Options
	clock     mediaClock
	// mutex guards record.Sessions.
	mutex     sync.Mutex
	record    record.Show
	totalKbps float64
	audioKbps float64
	// client is nil between connections. connectionCount identifies the latest connection.
	client          *publisher.Client
	connectionCount int
	// session describes client's connection, which began at connectTime.
	session      record.PublisherSession
	connectTime  time.Time
	reconnection publisher.Reconnection
	// origin is at originAddress, which the latest packet has used.
	origin        Origin
	originAddress netip.AddrPort
	// isEnded is true from ExpectEnd to Restart, and endCount counts the restarts.
	isEnded  bool
	endCount int
	// startErr is why no connection has been established yet, and nil after the first.
	startErr atomic.Pointer[error]
}

// Start returns a host that publishes until its worker stops. ctx bounds its HTTP requests.
func Start(ctx context.Context, options Options) (*Host, error) {
	encoder, random := options.Encoder, options.Random
	h := &Host{options: options, ctx: ctx, record: record.Show{Name: options.Show, Encoder: encoder.Name}}
	liveTime := options.LiveTime
	if encoder.StartsAtS != nil {
		offset := scenario.FromSeconds(*encoder.StartsAtS)
		liveTime = options.StartTime.Add(max(offset, liveTime.Sub(options.StartTime)))
		h.record.Silences = []record.Interval{{Start: options.LiveTime.Sub(options.StartTime), End: offset}}
	}
	h.clock = mediaClock{origin: liveTime, drift: encoder.ClockDriftPPM / 1e6}
	h.publisher = publisher.Options{HTTPClient: options.HTTPClient, PacketBytes: encoder.PacketBytes, SSRC: random.Uint32()}
	h.publisher.SilenceTimeout = options.SilenceTimeout
	layers := h.drawLayers(liveTime)
	if options.Worker == nil {
		liveDuration := min(options.EndTime.Sub(options.StartTime), options.EndTime.Sub(liveTime))
		h.record.FrameBytes = int64((h.record.Kbps + h.audioKbps) * 1000 / 8 * liveDuration.Seconds())
		return h, nil
	}
	if err := h.createSources(layers, liveTime); err != nil {
		return nil, fmt.Errorf("encoder %q: %w", encoder.Name, err)
	}
	token, err := options.SignToken()
	if err != nil {
		return nil, err
	}
	h.publisher.URL, h.publisher.FallbackURLs, h.publisher.Token = options.URLs[0], options.URLs[1:], token
	if liveTime.Equal(options.LiveTime) {
		h.startErr.Store(new(publisher.ErrOriginSilent))
	}
	uplink := link.Parameters{
		RTT: encoder.UplinkRTTMs.DrawMilliseconds(random), LossPercent: encoder.UplinkLossPct.Draw(random), MTU: udpio.MaxReceiveSize,
	}
	if !encoder.UplinkKbps.IsZero() {
		uplink.UpKbps = encoder.UplinkKbps.Draw(random)
		uplink.BufferBytes = int(uplink.UpKbps * 1000 / 8 * uplinkQueueTime.Seconds())
	}
	options.Worker.Post(func(now time.Time) {
		h.device = options.Worker.NewDevice(h)
		h.uplink, _ = h.device.AddInterface(now, uplink, random.Uint64(), netip.Addr{})
		h.publisher.Wake = h.device.Wake
		h.scheduleConnection(liveTime.Add(-ConnectTime))
	})
	return h, nil
}

// CheckStarted returns why a host that should be live since Options.LiveTime has never connected, or nil.
func (h *Host) CheckStarted() error {
	if err := h.startErr.Load(); err != nil {
		return fmt.Errorf("publish %s: %w", h.options.Show, *err)
	}
	return nil
}

// GetRecord returns what the host published. Its worker must have stopped.
func (h *Host) GetRecord() record.Show { return h.record }

// scheduleConnection cancels any connection that is still being set up.
func (h *Host) scheduleConnection(deadline time.Time) {
	h.connectionCount++
	number, worker := h.connectionCount, h.options.Worker
	worker.Schedule(deadline, func(time.Time) {
		if number != h.connectionCount {
			return
		}
		h.connectTime = time.Now()
		options := h.reconnection.PrepareOptions(h.publisher)
		go func() {
			client, err := publisher.Connect(h.ctx, options)
			worker.Post(func(now time.Time) {
				if number == h.connectionCount {
					h.adoptClient(now, client, err)
				}
			})
		}()
	})
}

func (h *Host) adoptClient(now time.Time, client *publisher.Client, err error) {
	if err == nil {
		h.client, h.session = client, record.PublisherSession{EndCount: h.endCount}
		h.device.RequestPoll()
		return
	}
	if h.startErr.Load() != nil {
		h.startErr.Store(&err)
	}
	// Unlike Publish, it also repeats an offer that was refused for good, as a seller would.
	if delay, _ := h.reconnection.PlanRetry(err); !h.isEnded {
		h.scheduleConnection(now.Add(delay))
	}
}

// disconnect leaves the server's side half-open for lingerTime.
func (h *Host) disconnect(now time.Time, lingerTime time.Duration) {
	client := h.client
	if client == nil {
		return
	}
	var output udpio.Output
	if lingerTime == 0 {
		output = h.device
	}
	client.Close(h.clock.convertFromTrueTime(now), output)
	h.uplink.ChangePort()
	h.client, h.publisher.FirstSequenceNumber = nil, new(client.GetStatistics().NextSequenceNumber)
	// The session may have ended with its origin, so a failure means nothing.
	time.AfterFunc(lingerTime, func() { _ = client.Delete(h.ctx) })
}

// Interrupt runs a host_reconnect fault that lasts until returnTime.
func (h *Host) Interrupt(fault *scenario.Fault, returnTime time.Time) {
	h.options.Worker.Post(func(now time.Time) {
		h.disconnect(now, scenario.FromSeconds(fault.OldConnectionLingersS))
		h.reconnection = publisher.Reconnection{} // The encoder has restarted.
		var nextSequenceNumber uint16
		if h.publisher.FirstSequenceNumber != nil {
			nextSequenceNumber = *h.publisher.FirstSequenceNumber
		}
		h.publisher.SSRC = fault.SSRC.Resolve(h.publisher.SSRC, h.options.Random)
		h.publisher.FirstSequenceNumber = new(uint16(fault.RTPSeq.Resolve(uint32(nextSequenceNumber), h.options.Random)))
		h.record.Silences = append(h.record.Silences, record.Interval{Start: now.Sub(h.options.StartTime), End: returnTime.Sub(h.options.StartTime)})
		h.scheduleConnection(returnTime)
	})
}

// ExpectEnd implements backend.Publisher.
func (h *Host) ExpectEnd() {
	h.options.Worker.Post(func(time.Time) {
		h.isEnded = true
		h.connectionCount++
	})
}

// Restart implements backend.Publisher.
func (h *Host) Restart() error {
	token, err := h.options.SignToken()
	h.options.Worker.Post(func(now time.Time) {
		h.disconnect(now, 0)
		h.publisher.Token, h.reconnection, h.isEnded = token, publisher.Reconnection{}, false
		h.endCount++
		h.scheduleConnection(now)
	})
	return err
}

// HandleDatagram implements emulator.Client.
func (h *Host) HandleDatagram(now time.Time, path udpio.Path, data []byte) {
	if h.client == nil {
		return
	}
	feedbackCount := h.client.GetStatistics().FeedbackCount
	h.client.HandleDatagram(h.clock.convertFromTrueTime(now), path, data)
	if statistics := h.client.GetStatistics(); statistics.FeedbackCount > feedbackCount && statistics.PacketCount > 0 {
		h.recordAcknowledgement(h.options.GetOffset(now), path.Remote)
	}
}

// recordAcknowledgement adds the session to the record at its first transport-cc feedback.
func (h *Host) recordAcknowledgement(offset time.Duration, origin netip.AddrPort) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	sessions := h.record.Sessions
	if len(sessions) == 0 || sessions[len(sessions)-1].StartTime != h.session.StartTime {
		h.session.Origin, h.session.FirstAcknowledgement = h.findOrigin(origin).Node, offset
		h.record.Sessions = append(sessions, h.session)
	}
	h.record.Sessions[len(h.record.Sessions)-1].LatestAcknowledgement = offset
}

// ListSessions returns the sessions so far. Any goroutine may call it.
func (h *Host) ListSessions() []record.PublisherSession {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.record.Sessions)
}

// Poll implements emulator.Client.
func (h *Host) Poll(now time.Time, output udpio.Output) time.Time {
	client := h.client
	if client == nil {
		return time.Time{}
	}
	byteCount := client.GetStatistics().ByteCount
	deadline := h.clock.convertToTrueTime(client.Poll(h.clock.convertFromTrueTime(now), output))
	if byteCount == 0 {
		h.session.StartTime = h.options.GetOffset(now)
	}
	if h.isScored(now) {
		h.record.RTPBytes += int64(client.GetStatistics().ByteCount - byteCount)
	}
	if client.IsConnected() {
		h.startErr.Store(nil)
	}
	if err := client.Err(); err != nil {
		h.reconnection.RecordSession(client, now.Sub(h.connectTime), !errors.Is(err, peer.ErrClosedByRemote))
		h.disconnect(now, 0)
		h.adoptClient(now, nil, err)
	}
	return deadline
}

func (h *Host) isScored(now time.Time) bool {
	return !now.Before(h.options.StartTime) && now.Before(h.options.EndTime)
}

// CapturePacket implements emulator.Client.
func (*Host) CapturePacket(time.Time, link.Direction, udpio.Path, []byte, time.Time) {}

// CaptureTCPDelivery implements emulator.Client.
func (*Host) CaptureTCPDelivery([]byte) {}

// GetRoute implements emulator.Client.
func (h *Host) GetRoute(_ link.Direction, path udpio.Path) link.Route {
	return link.Route{Delay: h.findOrigin(path.Remote).BackboneDelay}
}

func (h *Host) findOrigin(address netip.AddrPort) Origin {
	if address != h.originAddress {
		h.originAddress, h.origin = address, h.options.FindOrigin(address)
	}
	return h.origin
}
