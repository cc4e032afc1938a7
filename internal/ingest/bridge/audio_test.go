package bridge

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/pion/opus"
)

func TestSoundSurvivesAChangeOfFormatInMPEGTS(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		for _, formats := range [][]string{
			{"aac -ar 48000 -ac 2", "aac -ar 16000"},
			{"aac -ar 16000", "aac -ar 48000"},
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
