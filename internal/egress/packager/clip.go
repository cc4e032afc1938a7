package packager

import (
	"bufio"
	"context"
	"io"
	"os"
	"sync/atomic"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/pmp4"
	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/egress/aac"
	"github.com/liverelay/liverelay/internal/media"
)

const (
	// A clip is built in up to maxLaneCount lanes, each with an ffmpeg of its own and at least itemsPerLane items.
	maxLaneCount = 4
	itemsPerLane = 3
)

// WriteClip writes items as one MP4 file with its index first. The samples wait in scratch until that index is known.
// The same items give the same bytes on every server with the same ffmpeg, so ranges of them can be combined.
func WriteClip(ctx context.Context, output io.Writer, scratch *os.File, ffmpegPath string, read Reader, items []Item) error {
	spool := &sampleSpool{file: scratch}
	videos, audios := make([][]*pmp4.Sample, len(items)), make([][]*pmp4.Sample, len(items))
	group, ctx := errgroup.WithContext(ctx)
	laneCount := min(max(len(items)/itemsPerLane, 1), maxLaneCount)
	for lane := range laneCount {
		group.Go(func() error {
			encoder := aac.NewEncoder(ffmpegPath, 1)
			defer encoder.Close()
			for index := lane * len(items) / laneCount; index < (lane+1)*len(items)/laneCount; index++ {
				video, audio, err := buildTracks(ctx, encoder, read, items[index].Segment)
				if err == nil {
					videos[index], err = spool.storeSamples(video.Samples)
				}
				if err == nil {
					audios[index], err = spool.storeSamples(audio.Samples)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return writePresentation(output, items, videos, audios)
}

func writePresentation(output io.Writer, items []Item, videos, audios [][]*pmp4.Sample) error {
	video := &pmp4.Track{ID: videoTrackID, TimeScale: uint32(media.FirstVideoTrack.GetClockRate())}
	audio := &pmp4.Track{ID: audioTrackID, TimeScale: uint32(media.AudioTrack.GetClockRate()), Codec: aac.Codec}
	var videoTickCount int64
	for index, item := range items {
		if index > 0 && (item.IsDiscontinuity || item.Track != items[index-1].Track) {
			alignVideoEnd(video, &videoTickCount, len(audio.Samples))
		}
		if video.Codec == nil && len(videos[index]) > 0 {
			format, err := item.Format.Parse()
			if err != nil {
				return err
			}
			video.Codec, video.TimeOffset = format.Codec, int32(convertToVideoTicks(len(audio.Samples)))
			videoTickCount = int64(video.TimeOffset)
		}
		for _, added := range videos[index] {
			videoTickCount += int64(added.Duration)
		}
		video.Samples = append(video.Samples, videos[index]...)
		audio.Samples = append(audio.Samples, audios[index]...)
	}
	presentation := pmp4.Presentation{Tracks: []*pmp4.Track{video, audio}}
	if len(video.Samples) == 0 {
		presentation.Tracks = presentation.Tracks[1:]
	}
	buffered := bufio.NewWriterSize(output, 1<<20)
	if err := presentation.Marshal(buffered); err != nil {
		return err
	}
	return buffered.Flush()
}

func convertToVideoTicks(audioFrameCount int) int64 {
	return int64(audioFrameCount) * aac.FrameSize * media.FirstVideoTrack.GetClockRate() / media.AudioTrack.GetClockRate()
}

// alignVideoEnd makes the video as long as the audio, so that the rounding to whole AAC frames does not add up.
func alignVideoEnd(video *pmp4.Track, tickCount *int64, audioFrameCount int) {
	if len(video.Samples) > 0 {
		last := video.Samples[len(video.Samples)-1]
		change := max(convertToVideoTicks(audioFrameCount)-*tickCount, 1-int64(last.Duration))
		last.Duration = uint32(int64(last.Duration) + change)
		*tickCount += change
	}
}

// sampleSpool keeps the payloads of samples in a file. It is safe for concurrent use.
type sampleSpool struct {
	file *os.File
	size atomic.Int64
}

func (s *sampleSpool) storeSamples(samples []*fmp4.Sample) (stored []*pmp4.Sample, _ error) {
	for _, source := range samples {
		size := int64(len(source.Payload))
		offset := s.size.Add(size) - size
		if _, err := s.file.WriteAt(source.Payload, offset); err != nil {
			return nil, err
		}
		stored = append(stored, &pmp4.Sample{
			Duration: source.Duration, IsNonSyncSample: source.IsNonSyncSample, PayloadSize: uint32(size),
			GetPayload: func() ([]byte, error) {
				payload := make([]byte, size)
				_, err := s.file.ReadAt(payload, offset)
				return payload, err
			},
		})
	}
	return stored, nil
}
