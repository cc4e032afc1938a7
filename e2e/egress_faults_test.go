package e2e

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/pmp4"

	"github.com/liverelay/liverelay/internal/egress/egresstest"
	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/egress/storage"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// countedSource counts the frames that it has delivered. Once it is stopped it delivers none.
type countedSource struct {
	source.Source
	isStopped  atomic.Bool
	videoCount atomic.Int64
	audioCount atomic.Int64
}

func (s *countedSource) ReadFrame(now time.Time) (*media.Frame, time.Time) {
	if s.isStopped.Load() {
		return nil, now.Add(time.Hour)
	}
	frame, next := s.Source.ReadFrame(now)
	if frame != nil && frame.Track.IsVideo() {
		s.videoCount.Add(1)
	} else if frame != nil {
		s.audioCount.Add(1)
	}
	return frame, next
}

// requireEachFrameOnce compares the MP4 file of the recording, and its Opus packets in the storage, with what sent has delivered.
func (c *egressCluster) requireEachFrameOnce(catalog *recording.Catalog, event readyEvent, sent *countedSource) {
	t := c.t
	if len(event.Gaps) > 0 {
		t.Errorf("gaps = %+v, expected none", event.Gaps)
	}
	var clip pmp4.Presentation
	requireNoError(t, clip.Unmarshal(bytes.NewReader(c.waitForBody("/recordings/"+event.RecordingID+"/clip.mp4"))))
	for index, stored := range clip.Tracks[0].Samples {
		payload, err := stored.GetPayload()
		requireNoError(t, err)
		var units h264.AVCC
		requireNoError(t, units.Unmarshal(payload))
		annexB, _ := h264.AnnexB(units).Marshal()
		if info, err := source.VerifyFrame(annexB); err != nil || info.FrameNumber != uint64(index) {
			t.Fatalf("frame %d of the recording is %+v: %v", index, info, err)
		}
	}
	found, err := catalog.FindRecording(t.Context(), egressShow, event.RecordingID)
	requireNoError(t, err)
	packets, err := egresstest.LoadTimeline(t, catalog, egressShow).ReadSamples(t.Context(), found.Generations[0], media.AudioTrack, 0, found.EndTime)
	requireNoError(t, err)
	var previousTime time.Time
	for index, packet := range packets {
		captureTime, err := source.NewAudioVerifier("show").VerifyPacket(packet.Data)
		if err != nil || index > 0 && captureTime.Sub(previousTime) != source.AudioPacketDuration {
			t.Fatalf("audio packet %d is %v after its predecessor: %v", index, captureTime.Sub(previousTime), err)
		}
		previousTime = captureTime
	}
	if videoCount := len(clip.Tracks[0].Samples); int64(videoCount) != sent.videoCount.Load() || int64(len(packets)) != sent.audioCount.Load() {
		t.Errorf("the recording has %d of %d video frames, and %d of %d audio packets", videoCount, sent.videoCount.Load(), len(packets), sent.audioCount.Load())
	}
}

// findUploader returns the only server that has uploaded.
func (c *egressCluster) findUploader() *localcluster.Node {
	uploaders := slices.DeleteFunc(c.ListNodes(config.RoleEgress, ""), func(server *localcluster.Node) bool {
		size, err := server.GetMetric(newContext(c.t), "liverelay_egress_uploaded_bytes_total")
		requireNoError(c.t, err)
		return size == 0
	})
	if len(uploaders) != 1 {
		c.t.Fatalf("%d servers have uploaded, expected 1", len(uploaders))
	}
	return uploaders[0]
}

func TestRecordingSurvivesAKilledServerAndAnS3Outage(t *testing.T) {
	t.Parallel()
	s3 := egresstest.StartS3(t)
	c := startEgressCluster(t, 3, func(settings *config.Egress) {
		settings.Directory, settings.S3URL, settings.S3KeyFile = "", s3.Options.URL, s3.KeyFile
	})
	sent := &countedSource{Source: egresstest.NewSynthetic(t, 2000)}
	c.publish(egressShow, true, sent)
	c.waitForRecording(4)
	primary := c.findUploader()
	if count := c.sumMetric(config.RoleEgress, "liverelay_egress_recorded_shows"); count != 2 {
		t.Fatalf("%v servers record the show, expected 2", count)
	}

	s3.Kill()
	time.Sleep(10 * time.Second)
	primary.Kill() // With the segments in its queue.
	c.waitForBody("/hls/index.m3u8")
	time.Sleep(20 * time.Second)
	s3.Start()
	c.waitForRecording(36)
	sent.isStopped.Store(true)
	time.Sleep(time.Second) // For the frames on their way to the origin.
	c.requireEachFrameOnce(recording.NewCatalog(s3.Open()), c.endShow(), sent)
	waitUntil(t, func() error {
		if size := c.sumMetric(config.RoleEgress, "liverelay_egress_queue_bytes"); size > 0 {
			return fmt.Errorf("the queues have %v bytes", size)
		}
		return nil
	})
}

func TestRecordingSurvivesARollingRestart(t *testing.T) {
	t.Parallel()
	c := startEgressCluster(t, 2, nil)
	sent := &countedSource{Source: egresstest.NewSynthetic(t, 500)}
	c.publish(egressShow, true, sent)
	c.waitForRecording(0)
	for _, server := range c.ListNodes(config.RoleEgress, "") {
		requireNoError(t, server.Stop(newContext(t)))
		requireNoError(t, server.Start())
		requireNoError(t, server.WaitUntilReady(newContext(t)))
	}
	time.Sleep(2 * time.Second)
	sent.isStopped.Store(true)
	time.Sleep(time.Second)
	event := c.endShow()
	objects, err := storage.OpenDirectory(c.GetNode("egress-1").Config.Egress.Directory)
	requireNoError(t, err)
	c.requireEachFrameOnce(recording.NewCatalog(objects), event, sent)
}
