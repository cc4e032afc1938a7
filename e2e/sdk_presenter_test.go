package e2e

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/mobile"
)

// instantDecoder is a mobile.VideoDecoder that returns each frame's picture at once.
type instantDecoder struct {
	timestampMicros int64
	pictureCount    atomic.Int64
}

func (*instantDecoder) Open(int, int, []byte, []byte) (int, error) { return 0, nil }
func (*instantDecoder) SetPictureSize(int, int)                    {}
func (*instantDecoder) Close()                                     {}
func (d *instantDecoder) DequeuePicture(int64) (int64, error)      { return d.timestampMicros, nil }

func (d *instantDecoder) QueueFrame(_ []byte, timestampMicros int64) (bool, error) {
	d.timestampMicros = timestampMicros
	return true, nil
}

func (d *instantDecoder) ReleasePicture(isDisplayed bool, _ int64) error {
	if isDisplayed {
		d.pictureCount.Add(1)
	}
	return nil
}

// unbufferedSpeaker is a mobile.Speaker without latency.
type unbufferedSpeaker struct {
	endTime           time.Time
	sampleCount       int64
	audibleWriteCount atomic.Int64
}

func (*unbufferedSpeaker) Close() {}

func (s *unbufferedSpeaker) Open() error {
	s.endTime, s.sampleCount = time.Now(), 0
	return nil
}

func (s *unbufferedSpeaker) GetPosition() (*mobile.SpeakerPosition, error) {
	return &mobile.SpeakerPosition{SampleIndex: s.sampleCount}, nil
}

func (s *unbufferedSpeaker) Write(pcm []byte) error {
	if slices.Max(pcm) > 0 {
		s.audibleWriteCount.Add(1)
	}
	sampleCount := len(pcm) / 2 / mobile.ChannelCount
	s.sampleCount += int64(sampleCount)
	s.endTime = s.endTime.Add(time.Duration(sampleCount) * time.Second / time.Duration(mobile.SampleRate))
	time.Sleep(time.Until(s.endTime))
	return nil
}

func TestPresenterPlaysThroughItsLifecycleAndARelayCrash(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, nil)
	app, speaker, decoder := &mobileApp{}, &unbufferedSpeaker{}, &instantDecoder{}
	presenter, err := mobile.NewPresenter(&mobile.Options{
		Bootstrap: string(cluster.fetchBootstrap()), Show: sdkShow, Token: signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer),
	}, speaker, app)
	requireNoError(t, err)
	defer presenter.Stop()
	// The count exceeds what the buffer holds.
	waitForPlayback := func() {
		t.Helper()
		decoder.pictureCount.Store(0)
		speaker.audibleWriteCount.Store(0)
		waitUntil(t, func() error {
			if pictureCount, writeCount := decoder.pictureCount.Load(), speaker.audibleWriteCount.Load(); min(pictureCount, writeCount) < 45 {
				return fmt.Errorf("%d pictures and %d audible writes, expected 45 of each", pictureCount, writeCount)
			}
			return nil
		})
	}
	presenter.SetDecoder(decoder)
	presenter.SetForeground(true)
	waitForPlayback()

	presenter.SetForeground(false)
	presenter.SetDecoder(nil)
	for _, relay := range cluster.ListNodes(config.RoleRelay, "") {
		requireNoError(t, relay.WaitForMetric(newContext(t), "liverelay_viewers", 0))
	}
	presenter.SetForeground(true)
	presenter.SetDecoder(decoder)
	waitForPlayback()

	waitUntil(t, func() error {
		for _, relay := range cluster.ListNodes(config.RoleRelay, "") {
			if count, _ := relay.GetMetric(t.Context(), "liverelay_viewers"); count > 0 {
				relay.Kill()
				return nil
			}
		}
		return fmt.Errorf("no relay has a viewer of %s", sdkShow)
	})
	waitForPlayback()
	presenter.Stop()
	app.waitForCallback(t, mobile.StopRequested)
	if _, hasFailed := app.callbacks.Load(mobile.EventDecoderFailure); hasFailed {
		t.Errorf("the listener has received %s", mobile.EventDecoderFailure)
	}
}
