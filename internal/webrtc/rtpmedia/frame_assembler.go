package rtpmedia

import (
	"bytes"
	"errors"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
)

// ErrBFrames is the Receiver's error for a host that sends B slices.
var ErrBFrames = errors.New("the H.264 stream has B-frames, which WebRTC players cannot reorder: " +
	"set B-frames to 0 (ffmpeg: -bf 0; x264 and GStreamer x264enc: bframes=0; OBS: Max B-frames 0) or use the Baseline profile")

// frameAssembler builds decodable access units from one video stream's packets in sequence order.
type frameAssembler struct {
	// emitFrame receives a frame's first packet, with the whole frame as a payload that it then owns.
	emitFrame  func(packet mediaPacket, unit h264.AccessUnit)
	statistics *ReceiverStatistics
	inspector  h264.Inspector
	// isDecodable is true while every frame since the last keyframe was emitted.
	isDecodable bool
	// hasInBandSPS is true if the last IDR came with an SPS.
	hasInBandSPS bool
	hasBFrames   bool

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
	if a.isOpen && packet.timestamp != a.firstPacket.timestamp {
		a.finishFrame() // RFC 6184 section 5.1: a receiver must not rely on the marker bit.
	}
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
	} else if packet.marker {
		a.finishFrame()
	}
}

// discardFrame drops the access unit in progress, and so all frames up to the next keyframe.
func (a *frameAssembler) discardFrame() {
	if a.isOpen {
		a.statistics.DroppedFrameCount++
	}
	a.isOpen, a.isDecodable, a.followsLoss = false, false, true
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
		return
	}
	if a.firstPacket.payload = unit.Data; !unit.IsIDR {
		a.firstPacket.payload = bytes.Clone(unit.Data)
	}
	a.emitFrame(a.firstPacket, unit)
}
