package rtpmedia

import (
	"bytes"
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
)

// ErrBFrames is the Receiver's error for a host that sends B slices.
var ErrBFrames = errors.New("the H.264 stream has B-frames, which WebRTC players cannot reorder: " +
	"set B-frames to 0 (ffmpeg: -bf 0; x264 and GStreamer x264enc: bframes=0; OBS: Max B-frames 0) or use the Baseline profile")

// markerUse says what a host's marker bit ends. RFC 6184 section 5.1 forbids a receiver to rely on it.
type markerUse uint8

const (
	markerEndsFrame markerUse = iota
	markerEndsSlice
	markerUnknown
)

// sliceTimeouts is how long a frame waits for another slice after a marker bit, unless the next frame starts.
var sliceTimeouts = [...]time.Duration{markerUnknown: 30 * time.Millisecond, markerEndsSlice: 200 * time.Millisecond}

// frameAssembler builds decodable access units from one video stream's packets in sequence order.
type frameAssembler struct {
	// emitFrame receives a frame's first packet, with the whole frame as a payload that it then owns.
	emitFrame func(packet mediaPacket, unit h264.AccessUnit)
	// dropFrame receives each complete frame that is not decodable.
	dropFrame  func(packet mediaPacket, unit h264.AccessUnit)
	statistics *ReceiverStatistics
	inspector  h264.Inspector
	// isDecodable is true while every frame since the last keyframe was emitted.
	isDecodable bool
	// hasInBandSPS is true if the last IDR came with an SPS.
	hasInBandSPS bool
	hasBFrames   bool
	markerUse    markerUse
	// followsMarker is true if the last packet, which arrived at lastArrivalTime, had the marker bit.
	followsMarker   bool
	lastArrivalTime time.Duration
	lastTimestamp   uint32

	// The access unit in progress.
	isOpen       bool
	followsLoss  bool
	firstPacket  mediaPacket
	data         []byte
	depacketizer h264.Depacketizer
}

// needsKeyframe is false while an access unit is in progress, because that may be the keyframe.
func (a *frameAssembler) needsKeyframe() bool { return !a.isDecodable && !a.isOpen }

func (a *frameAssembler) addPacket(packet mediaPacket) {
	if a.followsMarker {
		a.checkMarker(packet)
	} else if a.isOpen && packet.timestamp != a.lastTimestamp {
		a.finishFrame()
	}
	a.lastTimestamp, a.lastArrivalTime = packet.timestamp, packet.arrivalTime
	if !a.isOpen {
		if _, startsPicture := h264.InspectPayload(packet.payload); !startsPicture && !a.isDecodable {
			return
		}
		a.isOpen, a.firstPacket, a.data, a.depacketizer = true, packet, a.data[:0], h264.Depacketizer{}
	}
	var err error
	if a.data, err = a.depacketizer.AppendPayload(a.data, packet.payload); err != nil {
		a.statistics.MalformedPacketCount++
		a.discardFrame()
	} else if len(a.data) > media.MaxFrameSize {
		a.discardFrame()
	} else if a.followsMarker = packet.marker; packet.marker && a.markerUse == markerEndsFrame {
		a.finishFrame()
	}
}

// checkMarker learns from the packet after a marker bit whether that bit ended a frame.
func (a *frameAssembler) checkMarker(packet mediaPacket) {
	a.followsMarker = false
	nalType, startsPicture := h264.InspectPayload(packet.payload)
	switch {
	case nalType.IsSlice() && !startsPicture:
		if a.markerUse = markerEndsSlice; !a.isOpen {
			a.statistics.DroppedFrameCount++
			a.discardFrame() // The last frame was emitted without this slice.
		}
	case startsPicture || packet.timestamp != a.lastTimestamp:
		if a.isOpen {
			a.finishFrame()
		}
		if a.markerUse == markerUnknown && a.isDecodable {
			a.markerUse = markerEndsFrame
		}
	}
}

// flushFrame finishes a frame to which no slice was added in time, and otherwise returns that deadline.
func (a *frameAssembler) flushFrame(now time.Duration) time.Duration {
	if !a.isOpen || !a.followsMarker {
		return noDeadline
	}
	if deadline := a.lastArrivalTime + sliceTimeouts[a.markerUse]; now < deadline {
		return deadline
	}
	a.finishFrame()
	return noDeadline
}

// discardFrame drops the access unit in progress, and so all frames up to the next keyframe.
func (a *frameAssembler) discardFrame() {
	if a.isOpen {
		a.statistics.DroppedFrameCount++
	}
	a.isOpen, a.isDecodable, a.followsMarker, a.followsLoss = false, false, false, true
}

func (a *frameAssembler) finishFrame() {
	if !a.depacketizer.IsComplete() {
		a.discardFrame()
		return
	}
	unit := a.inspector.InspectAccessUnit(a.data)
	if unit.IsIDR {
		// A lost SPS may differ from the stored one: browsers change resolution at any keyframe.
		mayHaveLostSPS := a.followsLoss && a.hasInBandSPS && !unit.HasSPS
		a.isDecodable, a.hasInBandSPS = !mayHaveLostSPS, unit.HasSPS
		if unit.HasUnsupportedPixelFormat {
			a.statistics.UnsupportedKeyframeCount++
		}
	}
	a.isOpen, a.followsLoss = false, false
	if !unit.HasPicture {
		return
	}
	a.hasBFrames = a.hasBFrames || unit.HasBSlice
	if !a.isDecodable || a.hasBFrames || unit.LacksParameterSets || len(unit.Data) > media.MaxFrameSize {
		a.isDecodable = false
		a.statistics.DroppedFrameCount++
		a.dropFrame(a.firstPacket, unit)
		return
	}
	if a.firstPacket.payload = unit.Data; !unit.IsIDR {
		a.firstPacket.payload = bytes.Clone(unit.Data)
	}
	a.emitFrame(a.firstPacket, unit)
}
