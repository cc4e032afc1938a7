package relay

import (
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/loadtest/audiodevice"
	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/playout"
	"github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// fleetViewer is one tap: an Engine with a screen and an audio device. Its address is 10.high.low.1 for its index.
type fleetViewer struct {
	*fleet
	index   int
	home    *fleetRegion
	show    *fleetShow
	address netip.AddrPort
	engine  *viewer.Engine
	// pipe's addresses are the relay as the viewer sees it.
	pipe   *link.Pipe[udpio.Path]
	device *audiodevice.Device
	// wakeTime is zero while nothing is due.
	wakeTime time.Time

	scorer *experience.Scorer
	// result is set when the viewer leaves.
	result          *experience.Result
	lastCaptureTime time.Duration
	// loweredTime is when the latest frame below the top rendition appeared.
	loweredTime time.Duration
	relay       *fleetRelay
	answers     answerTracker
}

func isViewerAddress(address netip.AddrPort) bool { return address.Addr().As4()[0] == 10 }

func (f *fleet) findViewer(address netip.AddrPort) *fleetViewer {
	octets := address.Addr().As4()
	return f.viewers[int(octets[1])<<8|int(octets[2])]
}

// addViewer taps a show. The link has delay and loss, but too little to impair playback by itself.
func (f *fleet) addViewer(home *fleetRegion) *fleetViewer {
	index, now := len(f.viewers), f.Now()
	v := &fleetViewer{
		answers: newAnswerTracker(),
		fleet:   f, index: index, home: home, show: pickRandom(f.random, f.shows[0], f.shows[0], f.shows[1]),
		address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(index >> 8), byte(index), 1}), 1),
		pipe: link.NewPipe[udpio.Path](now, link.Parameters{
			RTT: f.drawDuration(20*time.Millisecond, 110*time.Millisecond), Jitter: 5 * time.Millisecond,
			LossPercent: 0.5, DownKbps: 30_000, UpKbps: 5000, BufferBytes: 200_000,
		}, f.random.Uint64()),
		scorer: experience.NewScorer(experience.Config{
			TapTime: sinceUnixEpoch(now), FrameInterval: fleetFrameInterval, HasAudio: true,
		}),
	}
	v.device = audiodevice.New(now, func(heardTime time.Time, step playout.AudioStep) {
		scoreAudio(v.scorer, heardTime, step)
	})
	config := viewer.Config{
		Regions: [][]netip.AddrPort{home.listEntries(), f.regions[1-home.index].listEntries()},
		Trust:   f.trust, Show: v.show.name, Token: v.show.viewerToken, Seed: f.random.Uint64(),
		Audio: &v.device.Output, OnVideo: v.showFrame, OnEvent: v.recordEvent,
	}
	if hasPass := f.random.IntN(4) > 0; hasPass {
		config.Pass = v.issuePass()
	}
	v.engine, v.wakeTime = viewer.New(now, config), now
	f.viewers = append(f.viewers, v)
	return v
}

// issuePass does what the home region's gateway would.
func (v *fleetViewer) issuePass() *control.PassDocument {
	content := pass.Pass{
		Show: v.show.name, Identity: must(auth.ParseIdentity(v.show.viewerToken)),
		IssueTime: v.Now(), Expiry: v.Now().Add(10 * time.Minute), Address: v.address.Addr(),
	}
	sealed, secret := content.Seal(v.home.keyring)
	document := &control.PassDocument{Sealed: sealed, Secret: secret[:]}
	for _, relay := range v.home.placer.PickViewerRelays(v.show.name, v.random.Uint64(), 0) {
		document.Relays = append(document.Relays, control.Relay{ID: relay.ID, Addresses: relay.MediaAddresses})
	}
	return document
}

func (v *fleetViewer) showFrame(_ time.Time, frame playout.VideoFrame) {
	if frame.IsDecodeOnly {
		return
	}
	showTime, captureTime := sinceUnixEpoch(frame.PresentationTime), time.Duration(frame.CaptureTime)*time.Microsecond
	v.scorer.ShowFrame(showTime, experience.Frame{
		CaptureTime: captureTime, Rendition: int(frame.Track), Size: len(frame.Data),
		AfterSkip: captureTime-v.lastCaptureTime > fleetFrameInterval*3/2,
	})
	if *isTracing && frame.Keyframe {
		v.logger.Info("keyframe", "viewer", v.index, "track", frame.Track, "delay", showTime-captureTime,
			"estimate", v.engine.GetStatistics().Playout.Bitrate)
	}
	if v.lastCaptureTime = captureTime; frame.Track != media.FirstVideoTrack {
		v.loweredTime = showTime
	}
}

func (v *fleetViewer) recordEvent(event viewer.Event) {
	if *isTracing && event.Kind != viewer.EventTickets {
		v.logger.Info(string(event.Kind), "viewer", v.index, "request", event.Request, "relay", event.Path.Remote,
			"tcp", event.Path.TCP, "status", event.Status, "cause", event.Cause)
	}
	v.answers.recordEvent(event)
	switch event.Kind {
	case viewer.EventAttemptStarted:
		v.attemptCounts[event.Request]++
	case viewer.EventConnected:
		v.relay = v.findRelay(event.Path.Remote)
	}
}

func (v *fleetViewer) hasLeft() bool { return v.result != nil }

func (v *fleetViewer) leave() {
	if !v.hasLeft() {
		v.device.Advance(v.Now())
		v.answers.recordLeave(v.Now())
		v.engine.Leave(v.Now(), &v.viewerOutbox)
		v.result = new(v.scorer.Finish(sinceUnixEpoch(v.Now())))
		v.runStep(v.Now())
	}
}

func (v *fleetViewer) sendDownlink(path udpio.Path, data []byte) {
	if !v.hasLeft() {
		v.answers.recordReply(v.Now(), data)
		v.pipe.Send(v.Now(), link.Downlink, path, data)
		v.wakeTime = transport.PickEarlier(v.wakeTime, v.pipe.GetNextDeliveryTime())
	}
}

func (v *fleetViewer) runStep(now time.Time) {
	if !v.hasLeft() {
		v.device.Advance(now)
	}
	for packet, ok := v.pipe.Receive(now); ok; packet, ok = v.pipe.Receive(now) {
		if packet.Direction == link.Downlink {
			v.engine.HandleDatagram(packet.DeliveryTime, packet.Address, packet.Data)
		} else if receiver := v.findRelay(packet.Address.Remote).process; receiver != nil {
			v.answers.recordDelivery(packet.DeliveryTime, packet.Data)
			path := udpio.Path{Remote: v.address, TCP: packet.Address.TCP}
			receiver.shardSocket.Deliver(udpio.Datagram{
				Path: path, Data: packet.Data, ReceiveTime: packet.DeliveryTime,
			})
		}
	}
	deadline := v.engine.Poll(now, &v.viewerOutbox)
	for _, datagram := range v.viewerOutbox {
		v.pipe.Send(now, link.Uplink, datagram.Path, datagram.Data)
	}
	v.viewerOutbox = v.viewerOutbox[:0]
	v.wakeTime = transport.PickEarlier(deadline, v.pipe.GetNextDeliveryTime())
}
