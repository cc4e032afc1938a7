package main

import (
	"bufio"
	"io"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/substructs"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
)

// recordingMargin precedes the first frame of a recording, and the first after a step back of the host's
// clock. It leaves room for an earlier frame of the other track.
const recordingMargin = time.Second

// recording writes both tracks as MPEG-TS.
type recording struct {
	buffer       *bufio.Writer
	writer       *mpegts.Writer
	video, audio recordedTrack
	// origin is the capture time that has the timestamp 0.
	origin time.Time
}

type recordedTrack struct {
	mpegts.Track
	lastTimestamp time.Duration
}

func newRecording(output io.Writer) (*recording, error) {
	r := &recording{buffer: bufio.NewWriter(output)}
	r.video.Codec = &codecs.H264{}
	r.audio.Codec = &codecs.Opus{Desc: &substructs.OpusAudioDescriptor{ChannelConfigCode: client.ChannelCount}}
	r.writer = &mpegts.Writer{W: r.buffer, Tracks: []*mpegts.Track{&r.video.Track, &r.audio.Track}}
	return r, r.writer.Initialize()
}

func (r *recording) writeFrame(frame client.Frame) (err error) {
	if frame.IsVideo {
		ticks := r.convertTime(&r.video, frame.CaptureTime)
		err = r.writer.WriteH264(&r.video.Track, ticks, ticks, slices.Collect(h264.SplitNALUnits(frame.Data)))
	} else {
		err = r.writer.WriteOpus(&r.audio.Track, r.convertTime(&r.audio, frame.CaptureTime), [][]byte{frame.Data})
	}
	if err != nil {
		return err
	}
	return r.buffer.Flush()
}

// convertTime returns the timestamp of track's next frame at 90 kHz. It always increases, also for the two
// renditions of one picture with which a join can begin.
func (r *recording) convertTime(track *recordedTrack, captureTime time.Time) int64 {
	if r.origin.IsZero() || captureTime.Sub(r.origin) < track.lastTimestamp {
		r.origin = captureTime.Add(-track.lastTimestamp - recordingMargin)
	}
	track.lastTimestamp = max(captureTime.Sub(r.origin), track.lastTimestamp+time.Millisecond)
	return media.FirstVideoTrack.ConvertToTicks(track.lastTimestamp.Microseconds())
}
