package bridge

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"strings"
	"time"
)

const (
	// The probe ends at the first frames. Frame threads would add a frame of delay each. 4K has 8.3 million pixels.
	// With -copyts, ffmpeg does not close gaps.
	inputArguments = "-v error -protocol_whitelist pipe -copyts -analyzeduration 1 -fpsprobesize 0 " +
		"-thread_type slice -threads 2 -max_pixels 9000000 -i pipe:0 " +
		"-max_error_rate 1 -filter_threads 1"
	// Frames keep their times, and force-cfr=0 makes the rate control follow them. CRF spends less on a still scene.
	videoArguments = "-fps_mode passthrough -enc_time_base 1:90000 -c:v libx264 -tune zerolatency " +
		"-threads 2 -x264-params force-cfr=0:fps=30 -sc_threshold 0"
	// Equal keyframe times let viewers change rendition. One second is also the most that a reconnection repeats.
	// Variable 3 is the time of the latest such keyframe, and the parameter selects further ones between those.
	keyframeExpression = "expr:" + paddingVariables + "if(if(n_forced,not(ld(1))*(ld(2)+gte(t,ld(3)+0.99)),1),st(3,t);1,%s)"
	// A start rendition has one more keyframe after 0.5 s.
	startKeyframeCondition = "not(ld(1))*eq(prev_forced_t,ld(3))*gte(t,ld(3)+0.49)"
	// At the usual CRF, x264 would exhaust a start rendition's buffer on the other frames, and starve the keyframes.
	// See journal/start-rendition.md.
	usualCRF, startCRF = 23, 29
	// Gaps and overlaps beyond min_hard_comp seconds are filled or cut. Smaller ones change the speed by up to 0.5%.
	audioArguments = "-map 0:a:0 -af aresample=48000:async=240:min_comp=0.02:min_hard_comp=0.06 " +
		"-ac 2 -c:a libopus -b:a 96k"
	outputArguments = "-f mpegts -mpegts_copyts 1 -muxdelay 0 -pes_payload_size 0 -omit_video_pes_length 0 " +
		"-max_interleave_delta 1 -flush_packets 1 pipe:1"

	checkTimeout = 30 * time.Second
)

// effortLevels lists ever cheaper encodings, for a server that lacks CPU.
var effortLevels = [...]struct {
	preset                    string
	maxFrameRate, sizeDivisor int
}{{"veryfast", 30, 1}, {"ultrafast", 30, 1}, {"ultrafast", 15, 1}, {"ultrafast", 15, 2}}

// buildVideoArguments encodes the frames from startTime on, which is on ffmpeg's clock.
func buildVideoArguments(format pictureFormat, renditions Renditions, bitrates []int, effortIndex int, startTime time.Duration) string {
	effort := effortLevels[effortIndex]
	// Variable 0 is when the next frame is due. A frame may be early by less than an interval of 60 fps.
	// The frames just before startTime tell the padding filters whether the first one is slow.
	filters := fmt.Sprintf("[0:v:0]%sselect='if(lt(t,%f),gt(t,%f),if(gte(t,ld(0)-0.015),st(0,max(ld(0),t)+1/%d)))'",
		format.buildDeinterlacer(), startTime.Seconds(), (startTime - minSlowInterval).Seconds(), effort.maxFrameRate)
	var outputs string
	for index, rendition := range renditions {
		// Each rendition is scaled from the previous one.
		if longSide := rendition.LongSide / effort.sizeDivisor; index == 0 {
			filters += format.buildConversionFilters(longSide) + buildPaddingFilters(startTime) + bt709Tags
		} else {
			filters += buildScaleFilter(longSide) + ",setsar=1"
		}
		if index < len(renditions)-1 {
			filters += ",split"
		}
		filters += fmt.Sprintf("[v%d]", index)
		crf, extraKeyframes := usualCRF, "0"
		if renditions.isStartRendition(index) {
			crf, extraKeyframes = startCRF, startKeyframeCondition
		}
		outputs += fmt.Sprintf(" -map [v%d] -maxrate:v:%[1]d %[2]dk -bufsize:v:%[1]d %[3]dk -crf:v:%[1]d %[4]d -force_key_frames:v:%[1]d %[5]s",
			index, bitrates[index], bitrates[index]/2, crf, fmt.Sprintf(keyframeExpression, extraKeyframes))
		outputs += fmt.Sprintf(" -profile:v:%d %s", index, renditions.getProfile(index))
	}
	return "-filter_complex " + filters + outputs + " -preset " + effort.preset + " " + videoArguments
}

// CheckFFmpeg returns an error unless the program at ffmpegPath encodes a test picture and tone as it would a show.
func CheckFFmpeg(ctx context.Context, ffmpegPath string) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	arguments := "-v error -f lavfi -i color=s=64x64:d=0.1[out0];sine=d=0.1[out1] " +
		buildVideoArguments(pictureFormat{mayBeInterlaced: true, transfer: transferHLG}, defaultRenditions[:1], []int{minKbps}, 0, 0) + " " + audioArguments + " " + outputArguments
	var log logTail
	command := exec.CommandContext(ctx, ffmpegPath, strings.Fields(arguments)...)
	command.Stderr = &log
	output, err := command.Output()
	if err == nil && !bytes.HasPrefix(output, []byte{syncByte}) {
		err = fmt.Errorf("its output of %d bytes is not MPEG-TS", len(output))
	}
	if err != nil {
		return fmt.Errorf("%s is not ffmpeg 5.1 or later with libx264 and libopus: %w: %s",
			ffmpegPath, err, bytes.TrimSpace(log))
	}
	return nil
}
