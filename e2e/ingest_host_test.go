package e2e

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	tscodecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
	srt "github.com/datarhei/gosrt"

	"github.com/liverelay/liverelay/internal/ingest/timeline/timelinetest"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// This file is a scripted RTMP and SRT encoder. Each picture shows its capture time as a barcode, and the sound's
// pitch rises with each toneDuration.
const (
	barCount     = 16
	barcodeUnit  = 10 * time.Millisecond
	toneDuration = 100 * time.Millisecond
	toneCount    = 26
	toneStepHz   = 200
)

type videoFormat struct {
	startTime                time.Duration
	width, height, frameRate int
}

type audioFormat struct {
	startTime                time.Duration
	sampleRate, channelCount int
}

type hostScript struct {
	duration, firstTimestamp time.Duration
	faults                   timelinetest.Faults
	videoFormats             []videoFormat
	audioFormats             []audioFormat
}

// hostFrame is an AAC frame if it has an audioConfig.
type hostFrame struct {
	dts, pts, sendTime time.Duration
	units              [][]byte
	audioConfig        *mpeg4audio.AudioSpecificConfig
}

func runFFmpegFilter(t *testing.T, input []byte, arguments string) []byte {
	command := exec.CommandContext(t.Context(), testtool.FindProgram(t, "ffmpeg"),
		strings.Fields("-v error "+arguments)...)
	var log bytes.Buffer
	command.Stdin, command.Stderr = bytes.NewReader(input), &log
	output, err := command.Output()
	if err != nil || bytes.Contains(log.Bytes(), []byte("[h264")) {
		t.Fatalf("ffmpeg %s: %v: %.1000s", arguments, err, &log)
	}
	return output
}

func encodeBarcodes(t *testing.T, format videoFormat, startTime, endTime time.Duration) (frames []hostFrame) {
	var pictures []byte
	interval := time.Second / time.Duration(format.frameRate)
	// The last picture's barcode must differ from that of endTime.
	for captureTime := startTime; captureTime < endTime.Truncate(barcodeUnit); captureTime += interval {
		for bit := range barCount {
			pictures = append(pictures, byte(captureTime/barcodeUnit>>bit&1)*math.MaxUint8)
		}
	}
	if len(pictures) == 0 {
		return nil
	}
	reader := &mpegts.Reader{R: bytes.NewReader(runFFmpegFilter(t, pictures, fmt.Sprintf(
		"-f rawvideo -pix_fmt gray -s %dx1 -r %d -i - -vf scale=%d:%d:flags=neighbor,setsar=1 -pix_fmt yuv420p "+
			"-c:v libx264 -preset veryfast -g 60 -f mpegts -", barCount, format.frameRate, format.width, format.height)))}
	requireNoError(t, reader.Initialize())
	var firstPTS int64
	convertTime := func(ticks int64) time.Duration {
		return startTime + time.Duration(ticks-firstPTS)*time.Second/90_000
	}
	reader.OnDataH264(reader.Tracks()[0], func(pts, dts int64, units [][]byte) error {
		if len(frames) == 0 {
			firstPTS = pts
		}
		frames = append(frames, hostFrame{pts: convertTime(pts), dts: convertTime(dts), units: units})
		return nil
	})
	for reader.Read() == nil {
	}
	return frames
}

func getToneIndex(captureTime time.Duration) int { return int(captureTime/toneDuration)%toneCount + 1 }

func encodeTones(t *testing.T, format audioFormat, startTime, endTime time.Duration) (frames []hostFrame) {
	convertTime := func(sampleIndex int) time.Duration {
		return startTime + time.Duration(sampleIndex)*time.Second/time.Duration(format.sampleRate)
	}
	var samples []byte
	for index := 0; convertTime(index) < endTime; index++ {
		phase := 2 * math.Pi * toneStepHz * float64(getToneIndex(convertTime(index))) * convertTime(index).Seconds()
		samples = binary.LittleEndian.AppendUint16(samples, uint16(int16(10_000*math.Sin(phase))))
	}
	var packets mpeg4audio.ADTSPackets
	requireNoError(t, packets.Unmarshal(runFFmpegFilter(t, samples,
		fmt.Sprintf("-f s16le -ar %d -i - -ac %d -aac_coder fast -f adts -", format.sampleRate, format.channelCount))))
	config := &mpeg4audio.AudioSpecificConfig{
		Type: mpeg4audio.ObjectTypeAACLC, SampleRate: format.sampleRate, ChannelConfig: uint8(format.channelCount),
	}
	for index, packet := range packets[1:] { // The first is the encoder's delay.
		captureTime := convertTime(index * mpeg4audio.SamplesPerAccessUnit)
		frames = append(frames,
			hostFrame{dts: captureTime, pts: captureTime, units: [][]byte{packet.AU}, audioConfig: config})
	}
	return frames
}

// encodeFrames returns the frames in sending order. The video encoder restarts after each fault, as a phone's does.
func (s hostScript) encodeFrames(t *testing.T) (frames []hostFrame) {
	var captured []hostFrame
	endTime := s.duration
	for _, format := range slices.Backward(s.audioFormats) {
		captured = append(encodeTones(t, format, format.startTime, endTime), captured...)
		endTime = format.startTime
	}
	boundaries := []time.Duration{s.duration}
	for _, format := range s.videoFormats {
		boundaries = append(boundaries, format.startTime)
	}
	for _, fault := range s.faults {
		if fault.Tracks != timelinetest.Audio && fault.Kind != timelinetest.Stall {
			boundaries = append(boundaries, fault.StartTime, fault.EndTime())
		}
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	for index, startTime := range boundaries[:len(boundaries)-1] {
		captured = append(captured, encodeBarcodes(t, s.findVideoFormat(startTime), startTime, boundaries[index+1])...)
	}
	lastSendTimes := map[bool]time.Duration{}
	for _, frame := range captured {
		isVideo := frame.audioConfig == nil
		if timestamp, sendTime, isSent := s.faults.ApplyToFrame(isVideo, frame.pts); isSent {
			frame.sendTime = max(sendTime+frame.dts-frame.pts, lastSendTimes[isVideo])
			frame.dts, frame.pts = s.firstTimestamp+timestamp+frame.dts-frame.pts, s.firstTimestamp+timestamp
			frames, lastSendTimes[isVideo] = append(frames, frame), frame.sendTime
		}
	}
	slices.SortStableFunc(frames, func(a, b hostFrame) int { return cmp.Compare(a.sendTime, b.sendTime) })
	return frames
}

func (s hostScript) findVideoFormat(captureTime time.Duration) (found videoFormat) {
	for _, format := range s.videoFormats {
		if format.startTime <= captureTime {
			found = format
		}
	}
	return found
}

func (i ingestProcess) connectRTMP(t *testing.T, streamKey string) (sendFrame func(hostFrame)) {
	address, err := url.Parse("rtmp://" + i.addresses["rtmp"] + "/live/" + streamKey)
	requireNoError(t, err)
	conn := &gortmplib.Client{URL: address, Publish: true}
	requireNoError(t, conn.Initialize(t.Context()))
	t.Cleanup(conn.Close)
	var audioConfig *mpeg4audio.AudioSpecificConfig
	sendAudio := func(audio message.Audio) {
		audio.ChunkStreamID, audio.Codec = message.AudioChunkStreamID, message.CodecMPEG4Audio
		audio.DTS = audio.DTS.Round(time.Millisecond) // The library truncates each difference.
		requireNoError(t, conn.Write(&audio))
	}
	sendVideo := func(video message.Video) {
		video.ChunkStreamID, video.Codec = message.VideoChunkStreamID, message.CodecH264
		video.DTS = video.DTS.Round(time.Millisecond)
		requireNoError(t, conn.Write(&video))
	}
	sendAudio(message.Audio{AACConfig: &declaredAudioConfig})
	sendAudio(message.Audio{AACType: message.AudioAACTypeAU}) // Some encoders send empty messages.
	return func(frame hostFrame) {
		if frame.audioConfig != nil {
			if frame.audioConfig != audioConfig {
				audioConfig = frame.audioConfig
				sendAudio(message.Audio{DTS: frame.dts, AACConfig: audioConfig})
			}
			sendAudio(message.Audio{DTS: frame.dts, AACType: message.AudioAACTypeAU, AU: frame.units[0]})
			return
		}
		units := frame.units
		if h264.IsRandomAccess(units) {
			config := &mp4.AVCDecoderConfiguration{
				NumOfSequenceParameterSets: 1, NumOfPictureParameterSets: 1,
				SequenceParameterSets: []mp4.AVCParameterSet{{Length: uint16(len(units[0])), NALUnit: units[0]}},
				PictureParameterSets:  []mp4.AVCParameterSet{{Length: uint16(len(units[1])), NALUnit: units[1]}},
			}
			config.SetType(mp4.BoxTypeAvcC())
			sendVideo(message.Video{DTS: frame.dts, AVCConfig: config})
			units = units[2:]
		}
		payload, err := h264.AVCC(units).Marshal()
		requireNoError(t, err)
		sendVideo(message.Video{DTS: frame.dts, PTSDelta: frame.pts - frame.dts, Type: message.VideoTypeAU, AU: payload})
	}
}

var declaredAudioConfig = mpeg4audio.AudioSpecificConfig{
	Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 44_100, ChannelConfig: 1,
}

func (i ingestProcess) connectSRT(t *testing.T, streamKey string) (sendFrame func(hostFrame)) {
	config := srt.DefaultConfig()
	config.StreamId, config.Passphrase = "#!::r="+streamKey+",m=publish", srtPassphrase
	conn, err := srt.Dial("srt", i.addresses["srt"], config)
	requireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	audioCodec := &tscodecs.MPEG4Audio{Config: declaredAudioConfig}
	video, audio := &mpegts.Track{Codec: &tscodecs.H264{}}, &mpegts.Track{Codec: audioCodec}
	buffered := bufio.NewWriter(conn)
	writer := &mpegts.Writer{W: buffered, Tracks: []*mpegts.Track{video, audio}}
	requireNoError(t, writer.Initialize())
	convertTime := func(timestamp time.Duration) int64 { return timestamp.Microseconds() * 9 / 100 & (1<<33 - 1) }
	return func(frame hostFrame) {
		if frame.audioConfig == nil {
			err = writer.WriteH264(video, convertTime(frame.pts), convertTime(frame.dts), frame.units)
		} else {
			audioCodec.Config = *frame.audioConfig
			err = writer.WriteMPEG4Audio(audio, convertTime(frame.pts), frame.units)
		}
		requireNoError(t, cmp.Or(err, buffered.Flush()))
	}
}
