package bridge

import (
	"bytes"
	"encoding/binary"
	"io"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/pion/opus"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

const (
	// rtmpClipInputs has 2 s, with the second keyframe after 1 s.
	rtmpClipInputs = "-f lavfi -i testsrc2=s=160x96:r=30 -f lavfi -i sine=f=1000:r=48000 -t 2 -g 30 "
	avcOptions     = "-c:v libx264 -preset veryfast "
	hevcOptions    = "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=1 "
	av1Options     = "-c:v libaom-av1 -usage realtime -cpu-used 8 "
	vp9Options     = "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 "
)

// runFFmpeg returns the output of the ffmpeg on PATH.
func runFFmpeg(tb testing.TB, input []byte, arguments string) []byte {
	tb.Helper()
	var log bytes.Buffer
	command := exec.Command(testtool.FindProgram(tb, "ffmpeg"), strings.Fields("-v error "+arguments)...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &log
	output, err := command.Output()
	if err != nil {
		tb.Fatalf("ffmpeg %s: %v\n%s", arguments, err, log.Bytes())
	}
	return output
}

// encodeRTMPMessages needs ffmpeg 7.1 or later for Enhanced RTMP.
func encodeRTMPMessages(t *testing.T, arguments string) (messages []rtmpMessage) {
	const fileHeaderSize = 13
	for rest := runFFmpeg(t, nil, arguments+" -f flv -")[fileHeaderSize:]; len(rest) > 0; {
		end := flvTagHeaderSize + int(readUint24(rest[1:]))
		messages = append(messages, rtmpMessage{message.Type(rest[0]), time.Duration(readUint24(rest[4:])) * time.Millisecond, rest[flvTagHeaderSize:end:end]})
		rest = rest[end+flvTagSizeSize:]
	}
	return messages
}

func sendMessages(messages []rtmpMessage, onWarning func(error)) scriptedHost {
	return func(onPacket func(packet) error) error {
		demuxer := rtmpDemuxer{onPacket: onPacket, onWarning: onWarning}
		for _, next := range messages {
			if err := demuxer.handleMessage(next); err != nil {
				return err
			}
		}
		return io.EOF
	}
}

// measureToneFrequency returns the frequency in Hz of the middle of the audio.
func measureToneFrequency(t *testing.T, frames []*media.Frame) int {
	const sampleRate = 48000
	decoder, err := opus.NewDecoderWithOutput(sampleRate, 1)
	requireNoError(t, err)
	var samples []int16
	for _, frame := range frames {
		decoded := make([]int16, sampleRate/50)
		_, err := decoder.DecodeToInt16(frame.Data, decoded)
		requireNoError(t, err)
		samples = append(samples, decoded...)
	}
	const minAmplitude = 500
	samples = samples[len(samples)/4 : len(samples)*3/4]
	periodCount, isHigh := 0, false
	for _, sample := range samples {
		if !isHigh && sample > minAmplitude {
			periodCount++
		}
		isHigh = sample > minAmplitude || isHigh && sample > -minAmplitude
	}
	return periodCount * sampleRate / len(samples)
}

// requireWholeClip checks the output for rtmpClipInputs, which must have at least minAudioCount Opus packets.
func requireWholeClip(t *testing.T, options transcodeOptions, messages []rtmpMessage, minAudioCount int) {
	options.onWarning = func(err error) { t.Errorf("warning: %v", err) }
	show, err := transcodeWithOptions(t, options, sendMessages(messages, options.onWarning))
	if err != nil || len(show.video[0]) != 60 || len(show.audio) < minAudioCount {
		t.Fatalf("%d pictures, %d Opus packets and error %v, expected 60 and at least %d", len(show.video[0]), len(show.audio), err, minAudioCount)
	}
	if frequency := measureToneFrequency(t, show.audio); frequency < 980 || frequency > 1020 {
		t.Errorf("the tone has %d Hz, expected 1000", frequency)
	}
	if offset := show.video[0][59].CaptureOffset() - show.audio[len(show.audio)-1].CaptureOffset(); offset.Abs() > 150*time.Millisecond {
		t.Errorf("video ends %v after audio", offset)
	}
	source := runFFmpeg(t, nil, "-f lavfi -i testsrc2=s=160x96:r=30 -t 2 -pix_fmt rgb24 -f rawvideo -")
	if difference := measureMeanDifference(decodeToRGB(t, show.video[0]), source); difference > 12 {
		t.Errorf("the pictures differ from the source by %.1f on average, expected at most 12", difference)
	}
}

func TestRTMPAcceptsEachCodec(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		for name, codecs := range map[string]string{
			"ffmpeg's defaults":    "-q:v 2",
			"HEVC and Opus":        hevcOptions + "-c:a libopus",
			"AV1 and FLAC":         av1Options + "-c:a flac",
			"VP9 and AC-3":         vp9Options + "-c:a ac3",
			"E-AC-3":               avcOptions + "-c:a eac3",
			"screen video and PCM": "-c:v flashsv -c:a pcm_s16le -ar 44100",
			"mu-law":               avcOptions + "-c:a pcm_mulaw -ar 8000",
			"A-law":                avcOptions + "-c:a pcm_alaw -ar 8000",
			"Nellymoser":           avcOptions + "-c:a nellymoser -ar 22050",
			"ADPCM":                avcOptions + "-c:a adpcm_swf -ar 44100",
			"Opus in 5.1":          avcOptions + "-c:a libopus -ac 6",
		} {
			t.Run(name, func(t *testing.T) { requireWholeClip(t, options, encodeRTMPMessages(t, rtmpClipInputs+codecs), 98) })
		}
	})
}

// These forms need another muxer or ffmpeg than that of encodeRTMPMessages.
func TestRTMPAcceptsRareTags(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		const ivfHeaderSize, ivfFrameHeaderSize = 32, 12
		vp8Frames := runFFmpeg(t, nil, rtmpClipInputs+"-c:v libvpx -deadline realtime -b:v 1M -an -f ivf -")[ivfHeaderSize:]
		vp8Messages := encodeRTMPMessages(t, rtmpClipInputs+"-c:a libmp3lame")
		for index, next := range vp8Messages {
			switch next.kind {
			case message.TypeAudio:
				vp8Messages[index].body = append([]byte("\x91.mp3"), next.body[1:]...)
			case message.TypeVideo:
				end := ivfFrameHeaderSize + binary.LittleEndian.Uint32(vp8Frames)
				vp8Messages[index].body, vp8Frames = append([]byte("\xa1vp08"), vp8Frames[ivfFrameHeaderSize:end]...), vp8Frames[end:]
			}
		}
		t.Run("VP8 and enhanced MP3", func(t *testing.T) { requireWholeClip(t, options, vp8Messages, 98) })

		var av1Messages []rtmpMessage
		for _, next := range encodeRTMPMessages(t, rtmpClipInputs+av1Options+"-c:a aac") {
			if tag := parseVideoTag(next.body); next.kind == message.TypeVideo && tag.kind == tagFrame {
				if header, isFound := findAV1SequenceHeader(tag.payload); isFound {
					av1Messages = append(av1Messages, rtmpMessage{next.kind, next.timestamp, append([]byte("\x1d\x00\x00\x00\x00\x81\x00\x0c\x00"), header.Encode()...)})
					tag.payload = bytes.Replace(tag.payload, header.Encode(), nil, 1)
				}
				next.body = append([]byte{next.body[0]&0x70 | 13, packetTypeFrames, 0, 0, 0}, tag.payload...)
			}
			av1Messages = append(av1Messages, next)
		}
		t.Run("AV1 as codec 13, with its header only in the configuration", func(t *testing.T) { requireWholeClip(t, options, av1Messages, 98) })
	})
}

// rewriteTags replaces each message of the original format that has kind and packetType with one for each returned body.
func rewriteTags(messages []rtmpMessage, kind message.Type, packetType byte, rewrite func(header, payload []byte) [][]byte) (result []rtmpMessage) {
	headerSize := map[message.Type]int{message.TypeAudio: 2, message.TypeVideo: 5}[kind]
	for _, next := range messages {
		if next.kind != kind || next.body[1] != packetType {
			result = append(result, next)
			continue
		}
		for _, body := range rewrite(slices.Clone(next.body[:headerSize]), next.body[headerSize:]) {
			result = append(result, rtmpMessage{kind, next.timestamp, body})
		}
	}
	return result
}

func rewritePayloads(messages []rtmpMessage, kind message.Type, packetType byte, rewrite func([]byte) []byte) []rtmpMessage {
	return rewriteTags(messages, kind, packetType, func(header, payload []byte) [][]byte { return [][]byte{append(header, rewrite(payload)...)} })
}

func convertTestFrame(payload []byte) []byte {
	data, _ := replaceLengths(payload, usualLengthSize)
	return data
}

func TestRTMPAcceptsDeviationsOfVideo(t *testing.T) {
	const video = message.TypeVideo
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		messages := encodeRTMPMessages(t, rtmpClipInputs+avcOptions+"-slices 2 -c:a aac")
		startCodes := rewritePayloads(messages, video, packetTypeFrames, convertTestFrame)
		shortLengths := rewritePayloads(messages, video, packetTypeConfig, func(config []byte) []byte {
			return slices.Concat(config[:4], []byte{0xfd}, config[5:])
		})
		hevcMessages := encodeRTMPMessages(t, rtmpClipInputs+hevcOptions+"-bf 0 -c:a aac")
		for index, next := range hevcMessages {
			if tag := parseVideoTag(next.body); next.kind == video && tag.kind != tagOther {
				hevcMessages[index].body = append([]byte{next.body[0]&0x70 | 12, byte(tag.kind - tagConfig), 0, 0, byte(tag.reorderDelay.Milliseconds())}, tag.payload...)
			}
		}
		for name, input := range map[string][]rtmpMessage{
			"start codes": startCodes,
			"start codes of 3 bytes": rewritePayloads(startCodes, video, packetTypeFrames, func(data []byte) []byte {
				return bytes.ReplaceAll(data, []byte{0, 0, 0, 1}, []byte{0, 0, 1})
			}),
			"start codes in the configuration": rewritePayloads(startCodes, video, packetTypeConfig, func(config []byte) []byte {
				var converter rtmpVideoConverter
				converter.setAVCConfig(config)
				return converter.avcParameterSets
			}),
			"one length before start codes": rewritePayloads(startCodes, video, packetTypeFrames, func(data []byte) []byte {
				return append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...)
			}),
			"wrong length size": shortLengths,
			"lengths of 2 bytes": rewritePayloads(shortLengths, video, packetTypeFrames, func(payload []byte) (result []byte) {
				for unit := range h264.SplitNALUnits(convertTestFrame(payload)) {
					result = append(binary.BigEndian.AppendUint16(result, uint16(len(unit))), unit...)
				}
				return result
			}),
			"trailing bytes": rewritePayloads(messages, video, packetTypeFrames, func(payload []byte) []byte { return append(payload, "trailer"...) }),
			"configuration marked as a frame": rewriteTags(messages, video, packetTypeConfig, func(header, config []byte) [][]byte {
				header[1] = packetTypeFrames
				return [][]byte{append(header, config...)}
			}),
			"one message for each NAL unit": rewriteTags(startCodes, video, packetTypeFrames, func(header, data []byte) (bodies [][]byte) {
				for unit := range h264.SplitNALUnits(data) {
					bodies = append(bodies, slices.Concat(header, binary.BigEndian.AppendUint32(nil, uint32(len(unit))), unit))
				}
				return bodies
			}),
			"HEVC as codec 12":      hevcMessages,
			"HEVC with start codes": rewritePayloads(hevcMessages, video, packetTypeFrames, convertTestFrame),
		} {
			t.Run(name, func(t *testing.T) { requireWholeClip(t, options, input, 98) })
		}
	})
}

func TestRTMPAcceptsDeviationsOfAAC(t *testing.T) {
	const audio = message.TypeAudio
	removeConfig := func(messages []rtmpMessage) []rtmpMessage {
		return rewriteTags(messages, audio, packetTypeConfig, func(_, _ []byte) [][]byte { return nil })
	}
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		messages := encodeRTMPMessages(t, rtmpClipInputs+avcOptions+"-c:a aac")
		config, err := parseAACConfig([]byte{0x11, 0x88}) // LC, 48 kHz and mono.
		requireNoError(t, err)
		adts := rewritePayloads(messages, audio, packetTypeFrames, config.encodeADTS)
		for name, input := range map[string][]rtmpMessage{
			"ADTS":                         adts,
			"ADTS without a configuration": removeConfig(adts),
			"ADTS with a CRC": rewritePayloads(messages, audio, packetTypeFrames, func(frame []byte) []byte {
				data := config.encodeADTS(append([]byte{0, 0}, frame...))
				data[1] &^= 1
				return data
			}),
			// Only ffmpeg parses this configuration, like that of AAC-ELD, for which it has no encoder.
			"extension flag": rewritePayloads(messages, audio, packetTypeConfig, func([]byte) []byte { return []byte{0x11, 0x89, 0x00} }),
		} {
			t.Run(name, func(t *testing.T) { requireWholeClip(t, options, input, 98) })
		}
		t.Run("no configuration", func(t *testing.T) { requireWholeClip(t, options, removeConfig(messages), 70) })
	})
}

func TestEachKeyframeOfRTMPCanStartAProcess(t *testing.T) {
	t.Parallel()
	for _, codec := range []string{hevcOptions, av1Options, vp9Options, "-c:v flv1"} {
		var startCount int
		_ = sendMessages(encodeRTMPMessages(t, rtmpClipInputs+codec+" -an"), nil)(func(next packet) error { // It ends with io.EOF.
			if next.parsePictureFormat().header != "" {
				startCount++
			}
			return nil
		})
		if startCount != 2 {
			t.Errorf("%s: %d packets have a sequence header, expected 2", codec, startCount)
		}
	}
}

func TestCodecsMayChangeDuringAShow(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		messages := encodeRTMPMessages(t, rtmpClipInputs+avcOptions+"-bf 0 -c:a aac")
		for _, next := range encodeRTMPMessages(t, rtmpClipInputs+av1Options+"-c:a libmp3lame") {
			next.timestamp += 2050 * time.Millisecond
			messages = append(messages, next)
		}
		show, err := transcodeWithOptions(t, options, sendMessages(messages, nil))
		if err != nil || len(show.video[0]) != 120 || len(show.audio) < 195 {
			t.Errorf("%d pictures, %d Opus packets and error %v, expected 120 and at least 195", len(show.video[0]), len(show.audio), err)
		}
	})
}

func TestUnusableAudioGivesAWarningAndLeavesTheVideo(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		messages := encodeRTMPMessages(t, "-f lavfi -i testsrc2=s=64x64:r=30 -f lavfi -i sine -t 8 "+avcOptions+"-c:a aac")
		for name, body := range map[string]string{
			"unknown codec": "\x91abcd1234", "damaged AAC": "\xaf\x01\x55\x55\x55\x55", "FLAC without a configuration": "\x91fLaC1234",
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				input := rewriteTags(messages, message.TypeAudio, packetTypeFrames, func(_, _ []byte) [][]byte { return [][]byte{[]byte(body)} })
				var warning error
				var once sync.Once
				options := options
				options.onWarning = func(err error) { once.Do(func() { warning = err }) }
				startTime := time.Now()
				show, err := transcodeWithOptions(t, options, func(onPacket func(packet) error) error {
					return sendMessages(input, options.onWarning)(func(next packet) error {
						time.Sleep(time.Until(startTime.Add(next.dts)))
						return onPacket(next)
					})
				})
				if len(show.video[0]) != 240 || warning == nil || err != nil {
					t.Errorf("%d pictures, warning %v and error %v, expected 240 and only a warning", len(show.video[0]), warning, err)
				}
			})
		}
	})
}
