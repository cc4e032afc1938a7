package client

import (
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/viewer"
)

var connectedKinds = map[control.Kind]EventKind{control.KindJoin: EventJoin, control.KindRestart: EventRestart, control.KindResume: EventResume}

func (v *Viewer) handleEvent(ctx context.Context, source viewer.Event) {
	event := Event{Relay: source.Path.Remote, TCP: source.Path.TCP, Epoch: uint32(source.Epoch), Duration: source.Time.Sub(source.StartTime)}
	switch {
	case source.Kind == viewer.EventConnected && v.isPreparing:
		v.lookupTime = time.Time{}
		return
	case source.Kind == viewer.EventPrepared:
		event = Event{Kind: EventPrepared}
	case source.Kind == viewer.EventConnected:
		event.Kind, v.lookupTime = connectedKinds[source.Request], time.Time{}
	case source.Kind == viewer.EventInterrupted:
		event.Kind, event.Reason, event.Duration = EventInterrupt, string(source.Cause), 0
		v.lookupTime = source.Time.Add(lookupInterval)
	case source.Kind == viewer.EventAnswered && source.Request != control.KindProbe:
		event.Kind, event.Reason, event.RetryAfter = EventRefusal, source.Status.String(), source.RetryAfter
	case source.Kind == viewer.EventTokenExpired:
		v.tokenRefresh.isNeeded = true
		return
	case source.Kind == viewer.EventUntrusted:
		v.startBootstrapRefresh(ctx, source.Time)
		return
	case source.Kind == viewer.EventStalled && !v.isStalled:
		event, v.isStalled = Event{Kind: EventStall}, true
	default:
		return
	}
	v.emitEvent(event)
}

func (v *Viewer) publishStallEnd() {
	if v.isStalled && !v.isPreparing && v.engine.IsReceivingFrames() {
		v.isStalled, v.lookupTime = false, time.Time{}
		v.emitEvent(Event{Kind: EventStallEnd})
	}
}

func (v *Viewer) emitEvent(event Event) {
	if v.options.OnEvent != nil {
		v.options.OnEvent(event)
	}
}

func (v *Viewer) publishStatistics(now time.Time) {
	source := v.engine.GetStatistics()
	var region string
	if source.Path.Remote.IsValid() {
		region = v.entries[source.Region].name
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.statistics = v.earlierStatistics.addTotalsTo(Statistics{
		FirstFrameTime: source.FirstFrameTime, WatchTime: source.Playout.WatchDuration,
		FreezeTime: source.Playout.FreezeDuration, FreezeCount: int(source.Playout.FreezeCount),
		VideoFrameCount: source.Playout.VideoFrameCount, ReceivedByteCount: source.Playout.ByteCount,
		ReceivedPacketCount: source.Playout.PacketCount, LostPacketCount: source.Playout.LostPacketCount,
		BufferDelay: source.Playout.BufferDelay, LinkBitrate: source.Playout.Bitrate,
		JoinCount: source.JoinCount, RestartCount: source.RestartCount, ResumeCount: source.ResumeCount,
		Relay: source.Path.Remote, Region: region, TCP: source.Path.TCP, RTT: source.RTT, TicketCount: source.TicketCount,
		IsVideoSuspended: v.engine.IsVideoSuspended(now),
		Delay:            source.Playout.Delay, PresentationDelay: source.Playout.PresentationDelay,
	})
	if v.follower != nil {
		v.statistics.IsVideoSuspended = !v.link.meter.HasVideo(now)
	}
	if captureTime := source.Playout.PictureCaptureTime; captureTime != 0 {
		v.statistics.CaptureTime = time.UnixMicro(captureTime)
	}
	if serverTime, isKnown := v.engine.ConvertToRelayTime(now); isKnown {
		v.clock = serverClock{now, serverTime}
	}
}
