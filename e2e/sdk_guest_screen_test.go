package e2e

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/loadtest/audiodevice"
	"github.com/liverelay/liverelay/internal/loadtest/phoneencoder"
	"github.com/liverelay/liverelay/internal/media/audio"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/mobile"
)

// The host beeps in the left channel, and guests in the right one, at the start of each beepInterval.
const (
	hostChannel, guestChannel = 0, 1
	beepInterval              = time.Second
)

// encodeBeeps returns the Opus packets of one beepInterval.
func encodeBeeps(t *testing.T, channel int) (packets [][]byte) {
	channels := []string{"0", "0"}
	channels[channel] = "0.5*sin(2*PI*1000*t)*lt(t,0.7)"
	ogg := runFFmpeg(t, nil, "-f lavfi -i aevalsrc='"+strings.Join(channels, "|")+"':s=48000:d=10 -c:a libopus -b:a 48k -vbr off -page_duration 20000 -f ogg")
	return source.SplitOpusPackets(ogg)[:beepInterval/source.AudioPacketDuration]
}

// guestScreen is the display and the speaker of an app that shows guests. The host's video has the name sdkShow.
type guestScreen struct {
	t     *testing.T
	mutex sync.Mutex
	// guests is the latest list, as "show=subject" separated by spaces.
	guests string
	// decoded has all frames, and displayed those that were displayed.
	decoded, displayed map[string]phoneencoder.Track
	// beepTimes holds when each channel's beeps began to be heard.
	beepTimes [client.ChannelCount][]time.Time
	// soundTimes holds when each channel's latest loud sample is heard.
	soundTimes [client.ChannelCount]time.Time
}

func newGuestScreen(t *testing.T) *guestScreen {
	return &guestScreen{t: t, decoded: map[string]phoneencoder.Track{}, displayed: map[string]phoneencoder.Track{}}
}

func (s *guestScreen) setGuests(guests []client.Guest) {
	var entries []string
	for _, guest := range guests {
		entries = append(entries, guest.Show+"="+guest.Subject)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.guests = strings.Join(entries, " ")
}

func (s *guestScreen) addVideo(show string, frame client.VideoFrame) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	track := s.decoded[show]
	if err := track.AddFrame(frame.PresentationTime, frame.Data, frame.IsKeyframe); err != nil {
		s.t.Errorf("%s: %v", show, err)
		return
	}
	if show != sdkShow && !strings.Contains(s.guests, show+"=") {
		s.t.Errorf("got a frame of %s while the list is %q", show, s.guests)
	}
	if s.decoded[show] = track; !frame.IsDecodeOnly {
		s.displayed[show] = append(s.displayed[show], track[len(track)-1])
	}
}

func (s *guestScreen) OnGuestsChange(list *mobile.GuestList) {
	var guests []client.Guest
	for index := range list.GetCount() {
		guests = append(guests, client.Guest(*list.GetGuest(index)))
	}
	s.setGuests(guests)
}

func (s *guestScreen) OnGuestVideo(show string, data []byte, _, delayMicros int64, isKeyframe, isDecodeOnly bool) {
	presentationTime := time.Now().Add(time.Duration(delayMicros) * time.Microsecond)
	s.addVideo(show, client.VideoFrame{Frame: client.Frame{Data: data, IsKeyframe: isKeyframe}, PresentationTime: presentationTime, IsDecodeOnly: isDecodeOnly})
}

func (s *guestScreen) OnVideo(data []byte, captureTimeMicros, delayMicros int64, isKeyframe, isDecodeOnly bool) {
	s.OnGuestVideo(sdkShow, data, captureTimeMicros, delayMicros, isKeyframe, isDecodeOnly)
}

type pcmReader func(pcm []int16, outputLatency time.Duration)

func convertMobileAudio(read func(sampleCount int, outputLatencyMicros int64) []byte) pcmReader {
	return func(pcm []int16, outputLatency time.Duration) {
		_, _ = binary.Decode(read(len(pcm)/client.ChannelCount, outputLatency.Microseconds()), binary.LittleEndian, pcm) // The sizes match.
	}
}

// startSpeaker pulls the sound as a phone's audio device does, until the test ends.
func (s *guestScreen) startSpeaker(read pcmReader) {
	const minLevel, minSilence = 6000, 150 * time.Millisecond
	var device sync.WaitGroup
	s.t.Cleanup(device.Wait)
	device.Go(func() {
		pcm := make([]int16, audio.CountSamples(audiodevice.PullInterval)*client.ChannelCount)
		for heardTime := time.Now().Add(audiodevice.Latency); s.t.Context().Err() == nil; heardTime = heardTime.Add(audiodevice.PullInterval) {
			time.Sleep(time.Until(heardTime) - audiodevice.Latency)
			read(pcm, time.Until(heardTime))
			s.mutex.Lock()
			for index, sample := range pcm {
				if channel := index % client.ChannelCount; sample > minLevel {
					sampleTime := heardTime.Add(audio.SampleDuration(index / client.ChannelCount))
					if sampleTime.Sub(s.soundTimes[channel]) > minSilence {
						s.beepTimes[channel] = append(s.beepTimes[channel], sampleTime)
					}
					s.soundTimes[channel] = sampleTime
				}
			}
			s.mutex.Unlock()
		}
	})
}

func (s *guestScreen) listBeeps(channel int, startTime time.Time) []time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.beepTimes[channel]), startTime.After)
}

// listPictures returns the frames of show that were displayed from startTime on.
func (s *guestScreen) listPictures(show string, startTime time.Time) phoneencoder.Track {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.displayed[show]), func(frame phoneencoder.Arrival) bool { return frame.Time.Before(startTime) })
}

func (s *guestScreen) waitForGuests(expected string) {
	s.t.Helper()
	waitUntil(s.t, func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.guests != expected {
			return fmt.Errorf("the list is %q, expected %q", s.guests, expected)
		}
		return nil
	})
}

// waitForMedia waits for sound in channel, and for pictures of each of shows that are captured from now on.
func (s *guestScreen) waitForMedia(channel int, shows ...string) {
	s.t.Helper()
	startTime := time.Now()
	waitUntil(s.t, func() error {
		for _, show := range shows {
			if count := len(s.listPictures(show, startTime).Since(startTime)); count < 5 {
				return fmt.Errorf("got %d pictures of %s, expected 5", count, show)
			}
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.soundTimes[channel].Before(startTime.Add(beepInterval)) { // Earlier sound may come from the buffer.
			return fmt.Errorf("got no sound in channel %d", channel)
		}
		return nil
	})
}

// guestViewer is a viewer's app that plays through the client or the mobile package.
type guestViewer struct {
	*guestScreen
	player interface {
		Pause()
		Resume()
		NotifyNetworkChange()
	}
	// viewer is nil with the mobile package.
	viewer *client.Viewer
}

type tokenSource func() (string, error)

func (s tokenSource) FetchToken() (string, error) { return s() }

func (c sdkCluster) startGuestViewer(usesMobile, showsGuests bool, token string, source tokenSource) *guestViewer {
	screen := newGuestScreen(c.t)
	if usesMobile {
		options := &mobile.Options{Bootstrap: string(c.fetchBootstrap()), Show: sdkShow, Token: token, VideoSink: screen, GuestListener: screen}
		if source != nil {
			options.TokenSource = source
		}
		if showsGuests {
			options.GuestVideoSink = screen
		}
		player, err := mobile.StartPlayer(options, &mobileApp{})
		requireNoError(c.t, err)
		c.t.Cleanup(player.Stop)
		screen.startSpeaker(convertMobileAudio(player.ReadAudio))
		return &guestViewer{guestScreen: screen, player: player}
	}
	options := client.Options{Token: token, OnGuestsChange: screen.setGuests, OnVideo: func(frame client.VideoFrame) { screen.addVideo(sdkShow, frame) }}
	if source != nil {
		options.RefreshToken = func(context.Context) (string, error) { return source() }
	}
	if showsGuests {
		options.OnGuestVideo = screen.addVideo
	}
	viewer := c.createViewer(options)
	var runner sync.WaitGroup
	c.t.Cleanup(runner.Wait)
	runner.Go(func() {
		if err := viewer.Run(c.t.Context()); err != nil && !errors.Is(err, client.ErrShowEnded) {
			c.t.Error(err)
		}
	})
	screen.startSpeaker(viewer.ReadAudio)
	return &guestViewer{screen, viewer, viewer}
}
