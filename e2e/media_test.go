package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
	"github.com/liverelay/liverelay/internal/webrtc/whepclient"
)

// mediaShow is one show of a cluster, with standard WHIP hosts and WHEP viewers.
type mediaShow struct {
	t       *testing.T
	cluster *localcluster.Cluster
	name    string
}

// startMediaShow starts a cluster whose only viewer relay is not an origin.
func startMediaShow(t *testing.T) mediaShow {
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, OriginCount: 2, GatewayCount: 1}}
	return mediaShow{t, startCluster(t, localcluster.Options{Regions: regions}), "media"}
}

func (s mediaShow) getEndpoint(protocol signaling.Protocol) (url, token string) {
	role := auth.RoleViewer
	if protocol == signaling.WHIP {
		role = auth.RolePublisher
	}
	return signaling.BuildEndpointURL(s.cluster.GetGatewayURL(), s.name, protocol), signToken(s.t, s.cluster, s.name, role)
}

// startProgram runs a program until the test ends.
func (s mediaShow) startProgram(path string, arguments ...string) (readLog func() string) {
	log, err := os.Create(filepath.Join(s.t.TempDir(), "log"))
	requireNoError(s.t, err)
	defer log.Close()
	command := exec.CommandContext(s.t.Context(), path, arguments...)
	command.Stdout, command.Stderr = log, log
	requireNoError(s.t, command.Start())
	readLog = func() string {
		text, err := os.ReadFile(log.Name())
		requireNoError(s.t, err)
		return string(text)
	}
	s.t.Cleanup(func() {
		if err := command.Wait(); s.t.Failed() {
			s.t.Logf("%s: %v\n%.3000s", path, err, readLog())
		}
	})
	return readLog
}

func (s mediaShow) startPublisher(arguments string) (readLog func() string) {
	return s.startPublisherAt(s.cluster.GetGatewayURL(), arguments)
}

func (s mediaShow) startPublisherAt(gatewayURL, arguments string) (readLog func() string) {
	_, token := s.getEndpoint(signaling.WHIP)
	return s.startProgram(getBinaryPath("liverelay"),
		append([]string{"publish", "--gateway", gatewayURL, "--show", s.name, "--token", token}, strings.Fields(arguments)...)...)
}

func (s mediaShow) startFFmpeg(arguments string) {
	url, token := s.getEndpoint(signaling.WHIP)
	s.startProgram(testtool.FindProgram(s.t, "ffmpeg"), append(strings.Fields("-v warning "+arguments), "-f", "whip", "-authorization", token, url)...)
}

// startViewer plays the show until the test ends.
func (s mediaShow) startViewer() (listFrames func(media.Track) []*media.Frame) {
	var mutex sync.Mutex
	var tracks [media.TrackCount][]*media.Frame
	conn := openSocket(s.t, 0)
	url, token := s.getEndpoint(signaling.WHEP)
	options := whepclient.Options{URL: url, Token: token, Wake: conn.Wake, OnFrame: func(_ time.Time, frame *media.Frame) {
		mutex.Lock()
		defer mutex.Unlock()
		tracks[frame.Track] = append(tracks[frame.Track], frame)
	}}
	var client *whepclient.Client
	waitUntil(s.t, func() (err error) {
		client, err = whepclient.Connect(s.t.Context(), options)
		return err
	})
	var driver sync.WaitGroup
	s.t.Cleanup(driver.Wait)
	driver.Go(func() {
		if err := udpio.Drive(s.t.Context(), conn, client); s.t.Context().Err() == nil {
			s.t.Errorf("the WHEP viewer stopped: %v", err)
		}
		client.Close(time.Now(), nil)
	})
	return func(track media.Track) []*media.Frame {
		mutex.Lock()
		defer mutex.Unlock()
		return tracks[track]
	}
}

func waitForFrames(t *testing.T, listFrames func(media.Track) []*media.Frame, track media.Track, frameCount int) []*media.Frame {
	t.Helper()
	waitUntil(t, func() error {
		if count := len(listFrames(track)); count < frameCount {
			return fmt.Errorf("track %d has %d frames, expected %d", track, count, frameCount)
		}
		return nil
	})
	return listFrames(track)
}

func requireDecodableFrames(t *testing.T, frames []*media.Frame) {
	t.Helper()
	var annexB bytes.Buffer
	for _, frame := range frames {
		annexB.Write(frame.Data)
	}
	command := exec.Command(testtool.FindProgram(t, "ffmpeg"), "-v", "error", "-f", "h264", "-i", "-", "-f", "null", "-")
	command.Stdin = &annexB
	if output, err := command.CombinedOutput(); err != nil || len(output) > 0 {
		t.Errorf("decode %d frames: %v: %.500s", len(frames), err, output)
	}
}

func TestFFmpegEncoderSettings(t *testing.T) {
	const videoInput, audioInput = "-re -f lavfi -i testsrc2=s=320x180:r=30 ", "-re -f lavfi -i sine=r=48000 "
	const x264, opus = "-c:v libx264 -pix_fmt yuv420p -preset veryfast -tune zerolatency -bf 0 -g 30 ", "-c:a libopus -ac 2 "
	cluster := startMediaShow(t).cluster
	for name, arguments := range map[string]string{
		"video-only":    videoInput + x264 + "-profile:v baseline",
		"audio-only":    audioInput + opus,
		"high-profile":  videoInput + audioInput + x264 + opus + "-profile:v high -x264-params slices=4:aud=1 -whip_flags dtls_active",
		"cbr-filler":    videoInput + audioInput + x264 + opus + "-b:v 3M -maxrate 3M -bufsize 1M -x264-params nal-hrd=cbr",
		"large-packets": videoInput + audioInput + x264 + opus + "-pkt_size 1450",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			show := mediaShow{t, cluster, name}
			show.startFFmpeg(arguments)
			listFrames := show.startViewer()
			if strings.Contains(arguments, opus) {
				waitForFrames(t, listFrames, media.AudioTrack, 100)
			}
			if strings.Contains(arguments, x264) {
				requireDecodableFrames(t, waitForFrames(t, listFrames, media.FirstVideoTrack, 70))
			}
		})
	}
}

func TestOriginNamesUnsuitableEncoderSettings(t *testing.T) {
	t.Parallel()
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1}}
	cluster := startCluster(t, localcluster.Options{Regions: regions})
	origin := cluster.GetNode("relay-1")
	for name, test := range map[string]struct{ arguments, expectedMetric, expectedSetting string }{
		"intra-refresh": {"-readrate 8 -f lavfi -i testsrc2=s=160x90:r=30 -tune zerolatency -intra-refresh 1",
			"liverelay_whip_refused_streams_total", "-intra-refresh 0"},
		"no-idr": {"-readrate 8 -f lavfi -i testsrc2=s=160x90:r=30 -tune zerolatency -intra-refresh 1 " +
			"-x264-params repeat-headers=1 -bsf:v noise=drop=not(n)",
			"liverelay_whip_refused_streams_total", "-intra-refresh 0"},
		"long-gop": {"-re -f lavfi -i color=s=64x64:r=30 -tune zerolatency -b:v 12M -maxrate 12M -bufsize 1M -nal-hrd cbr",
			"liverelay_whip_long_gops_total", "-g 60"},
		"large-opus": {"-re -f lavfi -i sine -ac 2 -b:a 510k -vbr off -pkt_size 1450",
			"liverelay_whip_oversized_audio_packets_total", "-b:a 128k"},
	} {
		t.Run(name, func(t *testing.T) {
			initialValue, err := origin.GetMetric(t.Context(), test.expectedMetric)
			requireNoError(t, err)
			mediaShow{t, cluster, name}.startFFmpeg(test.arguments)
			waitForMetricRange(t, origin, test.expectedMetric, initialValue+1, math.MaxFloat64)
			waitForLogTail(t, origin, 30, test.expectedSetting)
		})
	}
}

func TestWHEPViewerSurvivesTheOriginsCrash(t *testing.T) {
	show := startMediaShow(t)
	readLog := show.startPublisher("--kbps 300,1000 --packet-bytes 1440")
	listFrames := show.startViewer()
	waitForFrames(t, listFrames, media.FirstVideoTrack, 70)
	relays := show.cluster.ListNodes(config.RoleRelay, "")
	originIndex := slices.IndexFunc(relays, func(node *localcluster.Node) bool {
		return strings.Contains(readLog(), "origin="+node.Config.Relay.Listen.String())
	})
	relays[originIndex].Kill()
	killTime := time.Now()
	var previous source.FrameInfo
	for _, frame := range waitForFrames(t, listFrames, media.FirstVideoTrack, len(listFrames(media.FirstVideoTrack))+70) {
		info, err := source.VerifyFrame(frame.Data)
		if err != nil || !info.Keyframe && info.FrameNumber != previous.FrameNumber+1 {
			t.Fatalf("frame %+v follows %+v: %v", info, previous, err)
		}
		if info.Keyframe && info.CaptureTime.After(killTime) && previous.CaptureTime.Before(killTime) {
			t.Logf("video resumed %v after the crash", frame.ArrivalTime.Sub(killTime))
		}
		previous = info
	}
}

func TestPublishReportsErrors(t *testing.T) {
	show := startMediaShow(t)
	_, publisherToken := show.getEndpoint(signaling.WHIP)
	_, viewerToken := show.getEndpoint(signaling.WHEP)
	for expected, arguments := range map[string][]string{
		"HTTP 403":    {"--token", viewerToken},
		"HTTP 401":    {"--token", "invalid"},
		"packet size": {"--token", publisherToken, "--packet-bytes", "9000"},
		"5 layers":    {"--token", publisherToken, "--kbps", "100,200,300,400,500"},
	} {
		_, stderr, err := runCommand(t, append([]string{"publish", "--gateway", show.cluster.GetGatewayURL(), "--show", show.name}, arguments...)...)
		if _, hasFailed := errors.AsType[*exec.ExitError](err); !hasFailed || !strings.Contains(stderr, expected) {
			t.Errorf("error = %v with output %q, expected %q", err, stderr, expected)
		}
	}
}
