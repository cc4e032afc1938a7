package bridge

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// runWithEachFFmpeg runs test with the ffmpeg on PATH and with Debian's.
func runWithEachFFmpeg(t *testing.T, test func(*testing.T, transcodeOptions)) {
	t.Parallel()
	for name, program := range map[string]string{"latest": "ffmpeg", "debian": "/usr/bin/ffmpeg"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, makeOptions(testtool.FindProgram(t, program), Renditions{{LongSide: 320, Kbps: 1000}}))
		})
	}
}

func measureKbps(frames []*media.Frame) int {
	var byteCount int
	for _, frame := range frames {
		byteCount += len(frame.Data)
	}
	return byteCount * 8 * 30 / len(frames) / 1000
}

func TestTranscodeAcceptsEachCodecOfMPEGTS(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		for _, codecs := range []string{
			"-c:v libx264 -c:a aac -muxrate 1M", "-c:v libx265 -c:a ac3",
			"-c:v mpeg2video -c:a mp2", "-c:v mpeg4 -c:a libopus",
		} {
			arguments := "-f lavfi -i testsrc2=s=160x96:r=30 -f lavfi -i sine -t 1 " + codecs + " -f mpegts -"
			clip, err := exec.Command(options.ffmpegPath, strings.Fields(arguments)...).Output()
			requireNoError(t, err)
			show, err := transcodeWithOptions(t, options, writeAtOnce(clip))
			if len(show.video[0]) != 30 || len(show.audio) < 50 || err != nil {
				t.Fatalf("%s: %d pictures, %d Opus packets and err = %v, expected 30, 50 and nil",
					codecs, len(show.video[0]), len(show.audio), err)
			}
			offset := show.video[0][0].CaptureOffset() - show.audio[0].CaptureOffset()
			if offset.Abs() > 40*time.Millisecond {
				t.Errorf("%s: video starts %v after audio", codecs, offset)
			}
		}
	})
}

func TestVideoMayStartWithoutAKeyframe(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		// The parameter sets then precede a P frame, as when an RTMP encoder connects in the middle of a GOP.
		sendClip := writeAtOnce(encodeClip(t, "-f lavfi -i testsrc2=s=64x64:r=30 -g 30 -bf 0 -t 2"))
		var parameterSets []byte
		show, err := transcodeWithOptions(t, options, func(onPacket func(packet) error) error {
			return sendClip(func(next packet) error {
				if parameterSets == nil {
					parameterSets, _, _ = bytes.Cut(next.data, []byte("\x00\x00\x01\x65"))
					return nil
				}
				next.data = slices.Concat(parameterSets, next.data)
				return onPacket(next)
			})
		})
		if len(show.video[0]) < 30 || err != nil {
			t.Errorf("%d pictures and err = %v, expected the second GOP's 30 and nil", len(show.video[0]), err)
		}
	})
}

func TestAudioMayStartWithADamagedPacket(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		sendClip := writeAtOnce(encodeClip(t, "-f lavfi -i sine -t 1"))
		var packetCount int
		show, err := transcodeWithOptions(t, options, func(onPacket func(packet) error) error {
			return sendClip(func(next packet) error {
				if packetCount++; packetCount <= 4 {
					const adtsHeaderSize = 7
					copy(next.data[adtsHeaderSize:], bytes.Repeat([]byte{0x55}, len(next.data)))
				}
				return onPacket(next)
			})
		})
		if len(show.audio) < 40 || err != nil {
			t.Errorf("%d Opus packets and err = %v, expected at least 40 and nil", len(show.audio), err)
		}
	})
}

func TestShowContinuesBeyondTheRangeOfMPEGTSTimestamps(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		const lastOffset = 27 * time.Hour
		var frameCounts [media.TrackCount]int
		emitFrame := func(track media.Track, frame encodedFrame) {
			if frame.pts > lastOffset && frame.pts < lastOffset+5*time.Second {
				frameCounts[track]++
			}
		}
		onFailure := func(err error) { t.Error(err) }
		audio := newAudioTranscoder(options.ffmpegPath, emitFrame, onFailure)
		video := newVideoTranscoder(options, emitFrame, onFailure)
		sendClip := writeAtOnce(encodeClip(t, "-f lavfi -i testsrc2=s=64x64:r=30 -f lavfi -i sine -t 2"))
		for _, offset := range []time.Duration{0, lastOffset / 2, lastOffset} {
			_ = sendClip(func(next packet) error { // It ends with io.EOF.
				next.dts, next.pts = next.dts+offset, next.pts+offset
				if !next.stream.isVideo {
					audio.addPacket(t.Context(), next)
				} else {
					video.addPacket(t.Context(), 0, next)
				}
				return nil
			})
		}
		requireNoError(t, errors.Join(audio.finishProcesses(), video.finishProcesses()))
		if frameCounts[media.AudioTrack] < 100 || frameCounts[media.FirstVideoTrack] < 30 {
			t.Errorf("frame counts by track after %v are %v, expected at least 100 and 30", lastOffset, frameCounts)
		}
	})
}

func TestBitrateFollowsTheSourceAndTheScene(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		for inputs, expectedKbps := range map[string][2]int{
			"testsrc2=s=320x180:r=30,noise=alls=30:allf=t -b:v 200k -maxrate 200k -bufsize 200k": {100, 200},
			"smptebars=s=320x180:r=30 -b:v 2M -maxrate 2M -bufsize 2M -nal-hrd cbr":              {1, 100},
		} {
			show, err := transcodeWithOptions(t, options, writeAtOnce(encodeClip(t, "-f lavfi -i "+inputs+" -t 5")))
			requireNoError(t, err)
			frames := show.video[0]
			if len(frames) != 150 {
				t.Fatalf("%s: %d frames, expected 150 across the change of bitrate", inputs, len(frames))
			}
			if kbps := measureKbps(frames[90:]); kbps < expectedKbps[0] || kbps > expectedKbps[1] {
				t.Errorf("%s: %d kbit/s, expected %v", inputs, kbps, expectedKbps)
			}
		}
	})
}

func TestStillSceneKeepsItsPictureAfterTheBitrateIsLowered(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		options.renditions = Renditions{{LongSide: 640, Kbps: 700}, {LongSide: 320, Kbps: 250}}
		clip := encodeClip(t, "-f lavfi -i testsrc=s=640x360:r=30,trim=end_frame=1,loop=-1:1,format=yuv420p -t 6")
		show, err := transcodeWithOptions(t, options, writeAtOnce(clip))
		requireNoError(t, err)
		for index, frames := range show.video[:2] {
			pictures := decodeToRGB(t, frames)
			size := len(pictures) / len(frames)
			for offset := 3 * 30 * size; offset < len(pictures); offset += 5 * size {
				if difference := measureMeanDifference(pictures[20*size:][:size], pictures[offset:][:size]); difference > 8 {
					t.Fatalf("rendition %d: frame %d differs from frame 20 by %.1f of 255", index, offset/size, difference)
				}
			}
		}
	})
}

func TestOverloadSkipsVideoAndLowersTheEffort(t *testing.T) {
	t.Parallel()
	ffmpegPath := filepath.Join(t.TempDir(), "ffmpeg")
	script := fmt.Sprintf("#!/bin/sh\ncase \"$*\" in *%s*) exec sleep 60;; esac\nexec %s \"$@\"\n",
		effortLevels[0].preset, testtool.FindProgram(t, "ffmpeg"))
	requireNoError(t, os.WriteFile(ffmpegPath, []byte(script), 0o700))
	var effortIndexes []int
	options := makeOptions(ffmpegPath, defaultRenditions)
	options.onOverload = func(index int) { effortIndexes = append(effortIndexes, index) }
	clip := encodeClip(t, "-f lavfi -i testsrc2=s=64x64:r=30 -f lavfi -i sine -g 30 -t 7")
	show, err := transcodeWithOptions(t, options, writeInRealTime(clip, new([]time.Time)))
	requireNoError(t, err)
	count := len(show.video[0])
	if !slices.Equal(effortIndexes, []int{1}) || count == 0 || count > 60 || len(show.audio) < 350 {
		t.Errorf("effortIndexes = %v with %d pictures and %d Opus packets, expected [1], 1 to 60 and 350",
			effortIndexes, count, len(show.audio))
	}
}

func TestEndlessPESPacketIsRefused(t *testing.T) {
	var input []byte
	for counter := range maxIncompletePacketCount + 2 {
		input = append(append(input, syncByte, 1, 0, 0x10|byte(counter%16)), make([]byte, 184)...)
	}
	if err := readTransportStream(bytes.NewReader(input), nil); !errors.Is(err, errOversizedPES) {
		t.Errorf("err = %v, expected errOversizedPES", err)
	}
}
