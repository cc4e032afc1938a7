package mobile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/media/h264"
)

const frameInterval, frameLead = 40 * time.Millisecond, 80 * time.Millisecond

// fakePhone is the viewer, the listener and the log of both devices. Frame n has the capture time n µs.
type fakePhone struct {
	*Presenter
	t          *testing.T
	frameCount int64
	runResult  chan error

	mutex     sync.Mutex
	calls     []string
	latencies []time.Duration
}

func (p *fakePhone) logCall(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.calls = append(p.calls, fmt.Sprintf(format, arguments...))
}

func (p *fakePhone) Prepare()                        { p.logCall("prepare") }
func (p *fakePhone) Play()                           { p.logCall("play") }
func (p *fakePhone) Pause()                          { p.logCall("pause") }
func (p *fakePhone) Resume()                         { p.logCall("resume") }
func (p *fakePhone) OnEvent(kind, _ string, _ int64) { p.logCall("%s", kind) }
func (p *fakePhone) OnStop(reason, _ string)         { p.logCall("stop:%s", reason) }

func (p *fakePhone) Run(ctx context.Context) error {
	p.logCall("run")
	select {
	case <-ctx.Done():
		return nil
	case err := <-p.runResult:
		return err
	}
}

// expectCalls compares the calls since the previous check, in order.
func (p *fakePhone) expectCalls(expected string) {
	p.t.Helper()
	synctest.Wait()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if actual := strings.Join(p.calls, " "); actual != expected {
		p.t.Fatalf("calls = %q, expected %q", actual, expected)
	}
	p.calls = nil
}

func buildKeyframe(side uint32) []byte {
	var sps h264.BitWriter
	sps.WriteBits(0x6742001f, 32)
	sps.WriteExpGolomb(0, 0, 2, 1) // Picture order type 2, and one reference frame.
	sps.WriteBits(0, 1)
	sps.WriteExpGolomb(side/16-1, side/16-1)
	sps.WriteBits(0b1100, 4) // Progressive, without cropping or VUI.
	sps.WriteTrailingBits()
	return h264.AppendNALUnit(h264.AppendNALUnit(nil, sps.Data), []byte{0x68, 0xce})
}

// sendFrames sends one frame for each letter: K and L are keyframes of 160 and 320 pixels, X one without an SPS,
// and d is decode-only.
func (p *fakePhone) sendFrames(kinds string) {
	for _, kind := range kinds {
		p.frameCount++
		p.video.addFrame(client.VideoFrame{
			Frame: client.Frame{
				IsKeyframe: kind < 'a', CaptureTime: time.UnixMicro(p.frameCount),
				Data: map[rune][]byte{'K': buildKeyframe(160), 'L': buildKeyframe(320)}[kind],
			},
			PresentationTime: time.Now().Add(frameLead), IsDecodeOnly: kind == 'd',
		})
		time.Sleep(frameInterval)
	}
}

// fakeDecoder takes decodeTime for a frame, and holds one at a time.
type fakeDecoder struct {
	phone               *fakePhone
	maxSide             int
	decodeTime          time.Duration
	failingTimestamp    int64
	timestamp, dequeued int64
	readyTime           time.Time
}

func (d *fakeDecoder) Open(_, _ int, _, _ []byte) (int, error) {
	d.phone.logCall("open")
	d.timestamp = 0
	return d.maxSide, nil
}

func (d *fakeDecoder) QueueFrame(_ []byte, timestampMicros int64) (bool, error) {
	if timestampMicros == d.failingTimestamp {
		return false, errors.New("injected failure")
	}
	if d.timestamp != 0 {
		return false, nil
	}
	d.timestamp, d.readyTime = timestampMicros, time.Now().Add(d.decodeTime)
	return true, nil
}

func (d *fakeDecoder) DequeuePicture(timeoutMicros int64) (int64, error) {
	if d.timestamp == 0 || time.Now().Before(d.readyTime) {
		time.Sleep(time.Duration(timeoutMicros) * time.Microsecond)
		return -1, nil
	}
	d.dequeued, d.timestamp = d.timestamp, 0
	return d.dequeued, nil
}

func (d *fakeDecoder) ReleasePicture(isDisplayed bool, delayMicros int64) error {
	if isDisplayed {
		d.phone.logCall("%d+%dms", d.dequeued, delayMicros/1000)
	} else {
		d.phone.logCall("%d", d.dequeued)
	}
	return nil
}

func (d *fakeDecoder) SetPictureSize(width, _ int) { d.phone.logCall("size:%d", width) }
func (d *fakeDecoder) Close()                      { d.phone.logCall("close") }

// fakeSpeaker has a latency of 30 ms, and timestamps that are 20 ms old. Its eighth write fails.
type fakeSpeaker struct {
	phone      *fakePhone
	writeCount int
}

func (s *fakeSpeaker) Open() error {
	s.phone.logCall("speaker_open")
	s.writeCount = 0
	return nil
}

func (s *fakeSpeaker) Write(pcm []byte) error {
	if s.writeCount++; s.writeCount == 8 {
		return errors.New("injected failure")
	} else if s.writeCount > 3 {
		time.Sleep(time.Duration(len(pcm)/192) * time.Millisecond)
	}
	return nil
}

func (s *fakeSpeaker) GetPosition() (position *SpeakerPosition, _ error) {
	if s.writeCount >= 5 {
		position = &SpeakerPosition{SampleIndex: int64(s.writeCount-5) * 480, AgeMicros: 20_000}
	}
	return position, nil
}

func (s *fakeSpeaker) Close() { s.phone.logCall("speaker_close") }

// runOnFakePhone starts with an idle, muted Presenter.
func runOnFakePhone(t *testing.T, test func(*fakePhone)) {
	synctest.Test(t, func(t *testing.T) {
		phone := &fakePhone{t: t, runResult: make(chan error)}
		events := &serialListener{listener: phone}
		video := newVideoOutput(func() { phone.logCall("request") }, events.reportAs(EventDecoderFailure))
		audio := newAudioOutput(&fakeSpeaker{phone: phone}, func(_ []int16, latency time.Duration) {
			phone.mutex.Lock()
			defer phone.mutex.Unlock()
			phone.latencies = append(phone.latencies, latency/time.Millisecond)
		}, events.reportAs(EventAudioFailure))
		phone.Presenter = startPresenter(phone, video, audio, events)
		defer time.Sleep(time.Second)
		defer phone.Stop()
		phone.SetMuted(true)
		test(phone)
	})
}

func (p *fakePhone) startPlaying(decoder fakeDecoder) {
	decoder.phone = p
	p.SetDecoder(&decoder)
	p.SetForeground(true)
	p.expectCalls("play run")
}

func TestPresenterDrivesTheDecoder(t *testing.T) {
	for name, test := range map[string]struct {
		decoder          fakeDecoder
		frames, expected string
	}{
		"start at a keyframe": {fakeDecoder{decodeTime: 10 * time.Millisecond}, "pKdp", "open size:160 2+70ms 3 4+70ms"},
		"fixed format":        {fakeDecoder{}, "KKL", "open size:160 1+80ms 2+80ms close open size:320 3+80ms"},
		"adaptive format":     {fakeDecoder{maxSide: 320}, "KL", "open size:160 1+80ms size:320 2+80ms"},
		"failure":             {fakeDecoder{failingTimestamp: 2}, "KppK", "open size:160 1+80ms close request decoder_failure open size:160 4+80ms"},
		"missing SPS":         {fakeDecoder{}, "XpK", "request decoder_failure open size:160 3+80ms"},
		"hung decoder":        {fakeDecoder{decodeTime: time.Hour}, "K" + strings.Repeat("p", 30), "open size:160 close request decoder_failure"},
		"slow decoder":        {fakeDecoder{decodeTime: 290 * time.Millisecond}, "KpppKppppppppppppppppp", "open size:160 1+0ms 2+0ms 5+0ms"},
	} {
		t.Run(name, func(t *testing.T) {
			runOnFakePhone(t, func(phone *fakePhone) {
				phone.startPlaying(test.decoder)
				phone.sendFrames(test.frames)
				phone.expectCalls(test.expected)
			})
		})
	}
}

func TestNewSurfaceGetsTheCurrentPicture(t *testing.T) {
	runOnFakePhone(t, func(phone *fakePhone) {
		phone.startPlaying(fakeDecoder{})
		phone.sendFrames("KK")
		phone.SetDecoder(nil)
		phone.expectCalls("open size:160 1+80ms 2+80ms close")
		phone.sendFrames("pppp")
		phone.SetDecoder(&fakeDecoder{phone: phone})
		phone.expectCalls("open size:160 2 3 4+0ms 5+0ms 6+40ms")
	})
}

func TestGOPBeyondTheQueueLimit(t *testing.T) {
	runOnFakePhone(t, func(phone *fakePhone) {
		phone.startPlaying(fakeDecoder{})
		phone.sendFrames("K" + strings.Repeat("p", maxQueuedFrameCount))
		synctest.Wait()
		phone.calls = nil
		phone.sendFrames("p")
		phone.SetDecoder(&fakeDecoder{phone: phone})
		phone.sendFrames("p")
		phone.expectCalls("602+80ms close request")
		phone.SetDecoder(nil)
		phone.sendFrames("K" + strings.Repeat("p", maxQueuedFrameCount))
		phone.expectCalls("request")
	})
}

func TestPresenterLifecycle(t *testing.T) {
	runOnFakePhone(t, func(phone *fakePhone) {
		phone.SetDecoder(&fakeDecoder{phone: phone})
		phone.SetPrepared(true)
		phone.expectCalls("")
		phone.SetForeground(true)
		phone.expectCalls("prepare run")
		phone.SetPrepared(false)
		phone.sendFrames("K")
		phone.expectCalls("play open size:160 1+80ms")
		phone.SetForeground(false)
		phone.sendFrames("K")
		synctest.Wait()
		slices.Sort(phone.calls) // They come from two goroutines.
		phone.expectCalls("close pause")
		phone.SetPrepared(true)
		phone.SetForeground(true)
		phone.SetPrepared(false)
		phone.sendFrames("pK")
		phone.expectCalls("prepare resume play open size:160 4+80ms")
		phone.runResult <- client.ErrShowEnded
		phone.expectCalls("close stop:show_ended")
		phone.SetForeground(false)
		phone.expectCalls("")
	})
}

func TestOnlySetPreparedRenewsAPreparation(t *testing.T) {
	runOnFakePhone(t, func(phone *fakePhone) {
		phone.SetPrepared(true)
		phone.SetForeground(true)
		phone.expectCalls("prepare run")
		phone.SetForeground(true)
		phone.SetMuted(false)
		phone.expectCalls("")
		phone.SetPrepared(true)
		phone.expectCalls("prepare")
	})
}

func TestIdlePresenterStopsWithoutRunning(t *testing.T) {
	runOnFakePhone(t, func(phone *fakePhone) {
		phone.Stop()
		phone.expectCalls("stop:requested")
	})
}

func TestSpeakerClockAndRecovery(t *testing.T) {
	runOnFakePhone(t, func(phone *fakePhone) {
		phone.startPlaying(fakeDecoder{})
		phone.SetMuted(false)
		time.Sleep(speakerRetryInterval)
		phone.expectCalls("speaker_open speaker_close audio_failure")
		phone.mutex.Lock()
		if expected := []time.Duration{0, 10, 20, 30, 40, 30, 30, 30}; !slices.Equal(phone.latencies, expected) {
			t.Errorf("latencies = %d ms, expected %d", phone.latencies, expected)
		}
		phone.mutex.Unlock()
		time.Sleep(55 * time.Millisecond)
		phone.expectCalls("speaker_open")
		phone.SetMuted(true)
		time.Sleep(time.Second)
		phone.expectCalls("speaker_close")
	})
}
