// Command codecs compares video encoders in the ingest server's low-delay settings. See journal/codecs.md.
package main

import (
	"bufio"
	"bytes"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	frameRate     = 30
	maxFrameCount = 120
	x264Arguments = "-c:v libx264 -preset veryfast -tune zerolatency -threads 2 -sc_threshold 0 -f h264 -profile:v "
)

type encoder struct {
	name, arguments string
	crfs            []int
}

// The first encoder is the reference. None has B-frames or a lookahead.
var encoders = []encoder{
	{"baseline", x264Arguments + "baseline", []int{21, 26, 31, 36}},
	{"main", x264Arguments + "main", []int{21, 26, 31, 36}},
	{"high", x264Arguments + "high", []int{21, 26, 31, 36}},
	{"hevc", "-c:v libx265 -preset superfast -tune zerolatency -x265-params log-level=error:pools=2:scenecut=0:open-gop=0:info=0 -f hevc", []int{21, 26, 31, 37}},
	{"av1", "-c:v libsvtav1 -preset 10 -svtav1-params pred-struct=1:rtc=1:lp=2 -f obu", []int{24, 36, 48, 60}},
}

// clip is raw 4:2:0 video in a file.
type clip struct {
	path, inputArguments string
	frameSize            int
	frameCount           int
}

// point is the result of one encoding.
type point struct{ kbps, ssimDB, cores float64 }

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func runFFmpeg(arguments string) (output string, cpuTime time.Duration) {
	command := exec.Command("ffmpeg", strings.Fields("-hide_banner -nostdin -y "+arguments)...)
	text, err := command.CombinedOutput()
	if err != nil {
		log.Fatalf("ffmpeg %s: %v\n%s", arguments, err, text)
	}
	return string(text), command.ProcessState.UserTime() + command.ProcessState.SystemTime()
}

// decodeClip plays each frame of source at frameRate, and never enlarges it.
func decodeClip(source string, longSide int, directory string) clip {
	path := filepath.Join(directory, "source.yuv")
	output, _ := runFFmpeg(fmt.Sprintf("-i %s -an -fps_mode passthrough -frames:v %d -vf scale='min(%d,iw)':-2 -pix_fmt yuv420p -f rawvideo %s",
		source, maxFrameCount, longSide, path))
	size := regexp.MustCompile(`(?s)Output #0.*?Video: .*?, (\d+)x(\d+)`).FindStringSubmatch(output)
	width, _ := strconv.Atoi(size[1])
	height, _ := strconv.Atoi(size[2])
	info, err := os.Stat(path)
	requireNoError(err)
	frameSize := width * height * 3 / 2
	return clip{path, fmt.Sprintf("-f rawvideo -s %dx%d -r %d -i", width, height, frameRate), frameSize, int(info.Size()) / frameSize}
}

func (c clip) measurePoint(arguments string) point {
	path := c.path + ".encoded"
	_, cpuTime := runFFmpeg(fmt.Sprintf("%s %s -g %d %s %s", c.inputArguments, c.path, frameRate, arguments, path))
	output, _ := runFFmpeg(fmt.Sprintf("-i %s %s %s -lavfi [0]settb=1,setpts=N[a];[1]settb=1,setpts=N[b];[a][b]ssim -f null -", path, c.inputArguments, c.path))
	ssimDB, err := strconv.ParseFloat(regexp.MustCompile(`SSIM Y:\S+ \((\S+)\)`).FindStringSubmatch(output)[1], 64)
	requireNoError(err)
	info, err := os.Stat(path)
	requireNoError(err)
	seconds := float64(c.frameCount) / frameRate
	return point{float64(info.Size()) * 8 / 1000 / seconds, ssimDB, cpuTime.Seconds() / seconds}
}

// measureDelays writes frames in real time, and returns the sorted times until their packets, without the first second.
func (c clip) measureDelays(arguments string) (delays []time.Duration) {
	data, err := os.ReadFile(c.path)
	requireNoError(err)
	command := exec.Command("ffmpeg", strings.Fields(fmt.Sprintf("-probesize 32 -threads 1 %s pipe:0 -g %d %s -flush_packets 1 -f framecrc -",
		c.inputArguments, frameRate, arguments))...)
	input, err := command.StdinPipe()
	requireNoError(err)
	output, err := command.StdoutPipe()
	requireNoError(err)
	requireNoError(command.Start())
	startTime := time.Now().Add(time.Second)
	getDueTime := func(index int) time.Time { return startTime.Add(time.Duration(index) * time.Second / frameRate) }
	go func() {
		defer input.Close()
		for index := range c.frameCount {
			time.Sleep(time.Until(getDueTime(index)))
			_, err := input.Write(data[index*c.frameSize:][:c.frameSize])
			requireNoError(err)
		}
	}()
	for scanner := bufio.NewScanner(output); scanner.Scan(); {
		if !bytes.HasPrefix(scanner.Bytes(), []byte("#")) {
			delays = append(delays, time.Since(getDueTime(len(delays))))
		}
	}
	requireNoError(command.Wait())
	return slices.Sorted(slices.Values(delays[frameRate:]))
}

// interpolateLogRate takes a curve whose quality falls.
func interpolateLogRate(curve []point, ssimDB float64) float64 {
	index := 1
	for index < len(curve)-1 && curve[index].ssimDB > ssimDB {
		index++
	}
	high, low := curve[index-1], curve[index]
	return math.Log(low.kbps) + math.Log(high.kbps/low.kbps)*(ssimDB-low.ssimDB)/(high.ssimDB-low.ssimDB)
}

// computeBDRate returns the mean change of the bitrate in percent, over the qualities that both curves reach.
func computeBDRate(reference, curve []point) float64 {
	const stepCount = 100
	low, high := max(reference[len(reference)-1].ssimDB, curve[len(curve)-1].ssimDB), min(reference[0].ssimDB, curve[0].ssimDB)
	var sum float64
	for step := range stepCount {
		ssimDB := low + (high-low)*(float64(step)+0.5)/stepCount
		sum += interpolateLogRate(curve, ssimDB) - interpolateLogRate(reference, ssimDB)
	}
	return 100 * (math.Exp(sum/stepCount) - 1)
}

func main() {
	longSide := flag.Int("size", 1280, "longer side in pixels")
	mode := flag.String("mode", "rate", "rate: BD-rate and CPU time; delay: time from a frame to its packet; ladder: the -rungs")
	rungs := flag.String("rungs", "baseline:23:2000,high:23:1700", "list of PROFILE:CRF:KBPS, with the ingest server's rate control")
	flag.Parse()
	directory, err := os.MkdirTemp("", "codecs")
	requireNoError(err)
	defer os.RemoveAll(directory)
	for _, source := range flag.Args() {
		decoded, label := decodeClip(source, *longSide, directory), fmt.Sprint(filepath.Base(source), " ", *longSide)
		switch *mode {
		case "ladder":
			for rung := range strings.SplitSeq(*rungs, ",") {
				fields := strings.Split(rung, ":")
				kbps, err := strconv.Atoi(fields[2])
				requireNoError(err)
				fmt.Printf("%s %s %.2f\n", label, rung,
					decoded.measurePoint(fmt.Sprintf("%s%s -crf %s -maxrate %dk -bufsize %dk", x264Arguments, fields[0], fields[1], kbps, kbps/2)))
			}
		case "delay":
			for _, e := range encoders {
				delays := decoded.measureDelays(fmt.Sprintf("%s -crf %d", e.arguments, e.crfs[1]))
				fmt.Printf("%s %s p50 %v p95 %v\n", label, e.name, delays[len(delays)/2], delays[len(delays)*95/100])
			}
		default:
			curves := make([][]point, len(encoders))
			for index, e := range encoders {
				for _, crf := range e.crfs {
					curves[index] = append(curves[index], decoded.measurePoint(fmt.Sprintf("%s -crf %d", e.arguments, crf)))
				}
				fmt.Printf("%s %s BD-rate %+.1f%% {kbit/s dB cores}: %.2f\n", label, e.name, computeBDRate(curves[0], curves[index]), curves[index])
			}
		}
	}
}
