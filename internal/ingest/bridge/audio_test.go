package bridge

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/opus"

	"github.com/liverelay/liverelay/internal/media"
)

func TestSoundSurvivesAChangeOfFormatInMPEGTS(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		for _, formats := range [][]string{
			{"aac -ar 48000 -ac 2", "aac -ar 16000"},
			{"aac -ar 16000", "aac -ar 48000"},
			{"aac -ar 48000 -mpegts_flags latm -muxdelay 0.4", "aac -ar 16000 -mpegts_flags latm -muxdelay 0.4"},
			{"mp2 -ar 44100", "mp2 -ar 48000"},
			{"ac3 -ar 44100", "ac3 -ar 48000"},
			{"libopus -ac 6", "libopus -ac 2"},
			{"libopus", "ac3 -mpegts_flags system_b"},
		} {
			var clip []byte
			for index, format := range formats {
				arguments := fmt.Sprintf("-f lavfi -i sine=d=2 -c:a %s -output_ts_offset %d -f mpegts -", format, 1+2*index)
				part, err := exec.Command(options.ffmpegPath, strings.Fields(arguments)...).Output()
				requireNoError(t, err)
				clip = append(clip, part...)
			}
			show, err := transcodeWithOptions(t, options, writeAtOnce(clip))
			requireNoError(t, err)
			decoder, err := opus.NewDecoderWithOutput(48_000, 1)
			requireNoError(t, err)
			samples := make([]int16, 960)
			var toneCount int
			for _, frame := range show.audio {
				_, err := decoder.DecodeToInt16(frame.Data, samples)
				requireNoError(t, err)
				var cycleCount int
				for index, sample := range samples[1:] {
					if samples[index] < 500 && sample >= 500 {
						cycleCount++
					}
				}
				if slices.Contains([]int{8, 9}, cycleCount) { // 20 ms of 440 Hz.
					toneCount++
				}
			}
			if toneCount < 194 || len(show.audio) > 210 {
				t.Errorf("%q: %d of %d Opus packets have the tone, expected about 200", formats, toneCount, len(show.audio))
			}
		}
	})
}

// ffmpeg describes this channel layout only in its first frame.
func TestSurroundSoundReturnsAfterAGap(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		sendClip := writeAtOnce(encodeClip(t, "-f lavfi -i sine=d=1 -af aformat=channel_layouts=5.1(side)"))
		const gapEndTime = time.Minute
		var packetCount, laterCount int
		audio := newAudioTranscoder(options.ffmpegPath, func(_ media.Track, frame encodedFrame) {
			if frame.pts > gapEndTime {
				laterCount++
			}
		}, func(err error) { t.Error(err) })
		_ = sendClip(func(next packet) error { // It ends with io.EOF.
			if packetCount++; packetCount > 5 {
				next.dts, next.pts = next.dts+gapEndTime, next.pts+gapEndTime
			}
			audio.addPacket(t.Context(), next)
			return nil
		})
		if err := audio.finishProcesses(); err != nil || laterCount < 44 {
			t.Errorf("%d Opus packets after the gap and err = %v, expected 44 and nil", laterCount, err)
		}
	})
}

func TestEachAACProfileOfADTSIsAccepted(t *testing.T) {
	for profile := range byte(4) {
		config, err := parseAACConfig([]byte{(profile+1)<<3 | 2, 0x10})
		requireNoError(t, err)
		expected := []byte{0xff, 0xf1, profile<<6 | 0x10, 0x80}
		if frame := config.encodeADTS([]byte{1}); !bytes.HasPrefix(frame, expected) {
			t.Errorf("profile %d: frame = %x, expected the prefix %x", profile, frame, expected)
		}
	}
}

func FuzzADTSProgramConfig(f *testing.F) {
	f.Add([]byte("\xff\xf1\x50\x00\x01\xff\xfc\xa0\xa1\x09\x00\x04\x00\x18\xc8"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if element := findProgramConfig(data); len(insertProgramConfig(data, element)) != len(data) {
			t.Errorf("the element %x was inserted into its own frame", element)
		}
	})
}
