package mobile

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/media/h264"
)

const (
	// pictureTimeout bounds one wait for a picture, and so the delay of the next frame and of SetDecoder.
	pictureTimeout = 5 * time.Millisecond
	// decoderTimeout is how long a decoder may refuse a frame, or be polled after its last one.
	decoderTimeout = time.Second
	// maxPendingCount is twice the most pictures that H.264 lets a decoder hold.
	maxPendingCount = 32
)

// VideoDecoder is the platform's H.264 decoder with its surface. Calls come one at a time. Close follows each Open, also
// a failed one. After an error, the Presenter closes the decoder, and opens it again at the next keyframe.
type VideoDecoder interface {
	// Open takes the first keyframe's size, and its SPS and PPS in Annex B. It returns the longest side in pixels up to
	// which later keyframes may change the format, or 0 if each change needs a new Open.
	Open(width, height int, sps, pps []byte) (int, error)
	// QueueFrame takes one Annex B access unit. It returns false, without waiting, if no input buffer is free.
	QueueFrame(data []byte, timestampMicros int64) (bool, error)
	// DequeuePicture returns the timestamp of the next decoded picture, or -1 if there is none within timeoutMicros.
	DequeuePicture(timeoutMicros int64) (int64, error)
	// ReleasePicture displays the dequeued picture delayMicros from now, or drops it.
	ReleasePicture(isDisplayed bool, delayMicros int64) error
	// SetPictureSize precedes the first frame of each format.
	SetPictureSize(width, height int)
	Close()
}

type pendingPicture struct {
	timestampMicros  int64
	presentationTime time.Time
	isDisplayed      bool
}

// decoderSession opens a decoder for each format that needs it, and matches its pictures to their presentation times.
type decoderSession struct {
	decoder VideoDecoder
	// sps is nil while the decoder is closed.
	sps                 []byte
	maxSide             int
	pending             []pendingPicture
	lastTimestampMicros int64
	// inputTime is when the decoder last took a frame. refusalTime is its first refusal since, or zero.
	inputTime, refusalTime time.Time
}

func (s *decoderSession) closeDecoder() {
	if s.sps != nil {
		s.decoder.Close()
	}
	*s = decoderSession{decoder: s.decoder}
}

func (s *decoderSession) expectsPicture() bool {
	return len(s.pending) > 0 && time.Since(s.inputTime) < decoderTimeout
}

// exchangeFrame offers frame, unless it is nil, and then releases a picture if one is ready.
func (s *decoderSession) exchangeFrame(frame *client.VideoFrame) (isTaken bool, err error) {
	if frame != nil {
		if isTaken, err = s.offerFrame(frame); err != nil {
			return false, err
		}
	}
	timeout := pictureTimeout
	if isTaken {
		timeout = 0 // The next frame of a burst must not wait.
	}
	timestampMicros, err := s.decoder.DequeuePicture(timeout.Microseconds())
	if err != nil || timestampMicros < 0 {
		return isTaken, err
	}
	var picture pendingPicture
	// Shows have no B-frames, so the decoder has dropped any earlier picture.
	if index := slices.IndexFunc(s.pending, func(p pendingPicture) bool { return p.timestampMicros == timestampMicros }); index >= 0 {
		picture = s.pending[index]
		s.pending = slices.Delete(s.pending, 0, index+1)
	}
	return isTaken, s.decoder.ReleasePicture(picture.isDisplayed, max(time.Until(picture.presentationTime), 0).Microseconds())
}

func (s *decoderSession) offerFrame(frame *client.VideoFrame) (isTaken bool, err error) {
	if frame.IsKeyframe {
		if err := s.applyFormat(frame.Data); err != nil {
			return false, err
		}
	}
	// Two frames can have the same capture time.
	timestampMicros := max(frame.CaptureTime.UnixMicro(), s.lastTimestampMicros+1)
	if len(s.pending) < maxPendingCount {
		if isTaken, err = s.decoder.QueueFrame(frame.Data, timestampMicros); err != nil {
			return false, err
		}
	}
	switch now := time.Now(); {
	case isTaken:
		s.pending = append(s.pending, pendingPicture{timestampMicros, frame.PresentationTime, !frame.IsDecodeOnly})
		s.lastTimestampMicros, s.inputTime, s.refusalTime = timestampMicros, now, time.Time{}
	case s.refusalTime.IsZero():
		s.refusalTime = now
	case now.Sub(s.refusalTime) > decoderTimeout:
		return false, fmt.Errorf("the decoder has taken no frame for %s, and holds %d", decoderTimeout, len(s.pending))
	}
	return isTaken, nil
}

func (s *decoderSession) applyFormat(keyframe []byte) error {
	parameterSets := map[h264.NALType][]byte{}
	var format codec.SPS
	for unit := range h264.SplitNALUnits(keyframe) {
		if nalType := h264.GetNALType(unit); nalType == h264.NALSPS || nalType == h264.NALPPS {
			parameterSets[nalType] = unit
		}
	}
	sps := parameterSets[h264.NALSPS]
	if err := format.Unmarshal(sps); err != nil {
		return fmt.Errorf("parse the keyframe's SPS of %d bytes: %w", len(sps), err)
	}
	if bytes.Equal(sps, s.sps) {
		return nil
	}
	width, height := format.Width(), format.Height()
	var err error
	if s.sps == nil || max(width, height) > s.maxSide {
		s.closeDecoder()
		s.maxSide, err = s.decoder.Open(width, height, h264.AppendNALUnit(nil, sps), h264.AppendNALUnit(nil, parameterSets[h264.NALPPS]))
	}
	s.sps = bytes.Clone(sps)
	s.decoder.SetPictureSize(width, height)
	return err
}
