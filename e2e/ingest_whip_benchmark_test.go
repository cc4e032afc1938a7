package e2e

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media/source"
)

var measuresWHIPIngest = flag.Bool("measure-whip-ingest", false, "run TestMeasureWHIPIngest, which only prints the figures of docs/benchmarks.md")

// encodeHeavyShow returns 720p frames of 4 Mbit/s, whose top shows their capture time as a barcode.
func encodeHeavyShow(t *testing.T, frameCount int) [][]byte {
	var barcodes []byte
	for index := range frameCount {
		for bit := range barCount {
			barcodes = append(barcodes, byte(time.Duration(index)*time.Second/30/barcodeUnit>>bit&1)*math.MaxUint8)
		}
	}
	annexB := runFFmpegFilter(t, barcodes, fmt.Sprintf("-f rawvideo -pix_fmt gray -s %dx1 -r 30 -i - -f lavfi -i testsrc2=s=1280x720:r=30 "+
		"-filter_complex [0]scale=1280:480:flags=neighbor,setsar=1[bars];[1][bars]overlay=shortest=1,noise=c0s=12:allf=t -pix_fmt yuv420p -c:v libx264 "+
		"-preset veryfast -profile:v baseline -g 60 -sc_threshold 0 -b:v 4M -maxrate 4M -bufsize 2M -x264-params aud=1 -f h264 -", barCount))
	frames := bytes.Split(annexB, []byte("\x00\x00\x00\x01\x09"))[1:]
	for index := range frames {
		frames[index] = frames[index][1:] // The delimiter has one byte of payload.
	}
	t.Logf("the host sends %.2f Mbit/s", float64(len(annexB))*8*30/float64(frameCount)/1e6)
	return frames
}

func TestMeasureWHIPIngest(t *testing.T) {
	if !*measuresWHIPIngest {
		t.Skip("a measurement that needs idle cores: select it with -measure-whip-ingest after a change of ingest (journal/whip-ingest.md)")
	}
	const joinTime, duration = 4 * time.Second, 24 * time.Second
	frames := encodeHeavyShow(t, int(duration.Seconds())*30)
	for _, test := range []struct{ downKbps, targetMillis int }{{1000, 800}, {15_000, 800}, {15_000, 100}} {
		for _, usesIngest := range []bool{false, true} {
			t.Run(fmt.Sprintf("kbps=%d,target=%d,ingest=%t", test.downKbps, test.targetMillis, usesIngest), func(t *testing.T) {
				cluster := startClusterBehindLink(t, link.Parameters{RTT: 50 * time.Millisecond, DownKbps: float64(test.downKbps), BufferBytes: 25 * test.downKbps})
				baseURL := cluster.GetGatewayURL()
				if usesIngest {
					_, baseURL = cluster.startWHIPIngest()
				}
				publisher, err := client.NewPublisher(client.PublisherOptions{
					Gateways: []string{baseURL}, Show: sdkShow, Token: signToken(t, cluster.Cluster, sdkShow, auth.RolePublisher), HasAudio: true,
					Layers: []client.Layer{{MinBitrate: 5_000_000, MaxBitrate: 5_000_000}},
				})
				requireNoError(t, err)
				var played []playedFrame
				startTime := time.Now()
				viewer, err := client.New(client.Options{
					Bootstrap: cluster.fetchBootstrap(), Show: sdkShow, Token: signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer),
					TargetDelay: time.Duration(test.targetMillis) * time.Millisecond,
					OnVideo: func(frame client.VideoFrame) {
						frame.Data = bytes.Clone(frame.Data)
						if played = append(played, playedFrame{Frame: frame.Frame}); !frame.IsDecodeOnly {
							played[len(played)-1].playTime = frame.PresentationTime.Sub(startTime)
						}
					},
				})
				requireNoError(t, err)
				viewer.NotifyNetworkChange() // The process remembers the capacity of the previous subtest's link.
				ctx, cancel := context.WithTimeout(t.Context(), duration)
				defer cancel()
				var tasks sync.WaitGroup
				tasks.Go(func() { _ = publisher.Run(ctx) }) // A failure shows as missing frames.
				tasks.Go(func() { time.Sleep(joinTime); _ = viewer.Run(ctx) })
				sound := source.NewDemo()
				sound.Restart(startTime)
				for index := 0; ctx.Err() == nil; time.Sleep(time.Millisecond) {
					if captureTime := time.Duration(index) * time.Second / 30; index < len(frames) && time.Since(startTime) >= captureTime {
						requireNoError(t, publisher.WriteVideo(0, frames[index], captureTime))
						index++
					}
					if frame, _ := sound.ReadFrame(time.Now()); frame != nil && !frame.Track.IsVideo() {
						requireNoError(t, publisher.WriteAudio(frame.Data, time.UnixMicro(frame.CaptureTime).Sub(startTime)))
					}
				}
				tasks.Wait()
				video := slices.DeleteFunc(decodeBarcodes(t, played), func(frame playedFrame) bool { return frame.playTime == 0 })
				var delays []time.Duration
				for _, frame := range video[len(video)/2:] {
					delays = append(delays, frame.playTime-frame.contentTime)
				}
				statistics := viewer.GetStatistics()
				t.Logf("%.1f fps, last at %dp, frozen for %v, first frame after %v; capture to screen in the second half: %s",
					float64(len(video))/(duration-joinTime).Seconds(), video[len(video)-1].height, statistics.FreezeTime.Round(time.Millisecond),
					statistics.FirstFrameTime.Round(time.Millisecond), describeDurations(delays))
			})
		}
	}
}
