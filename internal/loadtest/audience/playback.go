package audience

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/native/playout"
)

// playback stands for one tap's decoders, screen and audio device. Capture times and skips come from the
// labels that the host put into the media, never from the player.
type playback struct {
	scorer *experience.Scorer
	// hasAudio is true if the host sends audio.
	hasAudio      bool
	audioVerifier source.AudioVerifier
	// decoded is the decoder's latest frame, and shown the screen's.
	decoded, shown picture
	cues           cue.Reader
}

// picture is a decoded video frame.
type picture struct {
	rendition   uint8
	number      uint64
	captureTime time.Duration
	size        int
}

func (v *viewer) startPlayback() {
	encoder := v.Scenario.FindEncoder(v.show)
	config := experience.Config{
		TapTime: v.tap.Time, FrameInterval: scenario.FromSeconds(1 / encoder.FPS), HasAudio: !encoder.AudioKbps.IsZero(),
	}
	scorer := experience.NewScorer(config)
	v.playback = playback{
		scorer:        scorer,
		hasAudio:      config.HasAudio,
		audioVerifier: source.NewAudioVerifier(v.ShowNames[v.show-1]),
	}
}

func (v *viewer) finishPlayback(tap *record.Tap, endTime time.Duration) {
	// The SDK delivers frames before their presentation times.
	tap.Frames = slices.DeleteFunc(tap.Frames, func(f record.Frame) bool { return f.RenderTime > endTime })
	tap.Experience = v.playback.scorer.Finish(endTime)
}

// presentVideo takes a frame that the player delivers ahead of its presentation time.
func (v *viewer) presentVideo(now time.Time, frame playout.VideoFrame) {
	if isDecoded := v.decodeVideo(frame.Frame); isDecoded && !frame.IsDecodeOnly {
		v.showPicture(v.delayUntilDecoded(frame.PresentationTime, now))
	}
}

// delayUntilDecoded returns when a frame appears that the decoder got at deliveryTime.
func (v *viewer) delayUntilDecoded(presentationTime, deliveryTime time.Time) time.Time {
	return presentationTime.Add(max(deliveryTime.Add(v.decodeTime).Sub(presentationTime), 0))
}

// playAudio takes a step that the audio device has pulled. heardTime is on the phone's clock.
func (v *viewer) playAudio(heardTime time.Time, step playout.AudioStep) {
	if step.Packet == nil {
		return
	}
	if captureTime, isDecoded := v.decodeAudio(step.Packet); isDecoded {
		v.playback.scorer.PlayAudio(v.getOffset(heardTime)-v.clockError, experience.AudioSpan{
			SampleCount: step.SampleCount, CaptureTime: captureTime, MediaDuration: source.AudioPacketDuration,
		})
	}
}

// decodeAudio returns false for a corrupt packet, and after the tap's end.
func (v *viewer) decodeAudio(packet []byte) (captureTime time.Duration, isDecoded bool) {
	if v.tap == nil {
		return 0, false
	}
	labelTime, err := v.playback.audioVerifier.VerifyPacket(cue.RemoveFromAudio(packet))
	if err != nil {
		v.tap.CorruptFrameCount++
	}
	return v.convertLabelTime(labelTime), err == nil
}

// decodeVideo returns false for a corrupt or undecodable frame, and after the tap's end.
func (v *viewer) decodeVideo(frame *media.Frame) (isDecoded bool) {
	if v.tap == nil {
		return false
	}
	previous := v.playback.decoded
	info, err := source.VerifyFrame(frame.Data)
	switch {
	case err != nil || info.Show != v.ShowNames[v.tap.Show-1]:
		v.tap.CorruptFrameCount++
		return false
	case !info.Keyframe && (info.Rendition != previous.rendition || info.FrameNumber != previous.number+1):
		v.tap.UndecodableFrameCount++
		return false
	}
	v.playback.decoded = picture{info.Rendition, info.FrameNumber, v.convertLabelTime(info.CaptureTime), len(frame.Data)}
	v.fireCues(frame)
	return true
}

// showPicture puts the decoder's latest frame on the screen at showTime.
func (v *viewer) showPicture(showTime time.Time) {
	tap, current := v.tap, v.playback.decoded
	if len(tap.Frames) == 0 {
		v.waitingCount.Add(-1)
		v.playingCount.Add(1)
	} else if showTime.After(v.endTime) {
		return
	}
	offset := v.getOffset(showTime)
	tap.Frames = append(tap.Frames, record.Frame{RenderTime: offset, CaptureTime: current.captureTime})
	if current.rendition == 0 {
		tap.TopRenditionTime = min(tap.TopRenditionTime, offset)
	}
	v.playback.scorer.ShowFrame(offset, experience.Frame{
		CaptureTime: current.captureTime,
		Rendition:   int(current.rendition),
		Size:        current.size,
		AfterSkip:   current.number > v.playback.shown.number+1,
	})
	v.playback.shown = current
	v.recordCueCheckpoint(showTime, current.captureTime)
	if v.record.Probe {
		v.leave(showTime, record.EndLeft)
	}
}
