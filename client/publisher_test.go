package client

import (
	"context"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

func newPublisherOptions(layers ...Layer) PublisherOptions {
	return PublisherOptions{Gateways: []string{"https://gateway.invalid"}, Show: "show", Layers: layers, OnTargetBitrate: func([]int) {}}
}

func TestNewPublisherNamesTheWrongOption(t *testing.T) {
	for expected, options := range map[string]PublisherOptions{
		"no gateway URL":       {Show: "show", HasAudio: true},
		"MaxPacketSize is 5 ":  {Gateways: []string{"https://gateway.invalid"}, Show: "show", HasAudio: true, MaxPacketSize: 5},
		"got 0 layers":         newPublisherOptions(),
		"got 5 layers":         newPublisherOptions(make([]Layer, 5)...),
		"MaxBitrate is 2000,":  newPublisherOptions(Layer{MaxBitrate: 2000}),
		"MinBitrate is":        newPublisherOptions(Layer{MaxBitrate: 100_000, MinBitrate: 200_000}),
		"smallest layer first": newPublisherOptions(Layer{MaxBitrate: 900_000}, Layer{MaxBitrate: 100_000}),
	} {
		if _, err := NewPublisher(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("err = %v, expected %q", err, expected)
		}
	}
}

// listDemoFrames returns the parameter sets of the demo, its first keyframe without them, and the next frame.
func listDemoFrames() (parameterSets, keyframe, delta []byte) {
	demo := source.NewDemo()
	for demo.Restart(time.Time{}); delta == nil; {
		switch frame, _ := demo.ReadFrame(time.Now()); {
		case !frame.Track.IsVideo():
		case !frame.Keyframe:
			delta = frame.Data
		default:
			for unit := range h264.SplitNALUnits(frame.Data) {
				if h264.GetNALType(unit).IsSlice() {
					keyframe = h264.AppendNALUnit(keyframe, unit)
				} else {
					parameterSets = h264.AppendNALUnit(parameterSets, unit)
				}
			}
		}
	}
	return parameterSets, keyframe, delta
}

func TestPublisherSendsOnlyDecodableFrames(t *testing.T) {
	options, requestCount := newPublisherOptions(Layer{MaxBitrate: 500_000}), 0
	options.OnKeyframeRequest = func(int) { requestCount++ }
	publisher, err := NewPublisher(options)
	if err != nil {
		t.Fatal(err)
	}
	parameterSets, keyframe, delta := listDemoFrames()
	queue := publisher.layers[0].queue
	queue.Restart(time.Now())
	for index, step := range []struct {
		data                 []byte
		captureMillis        int
		expectedErr          string
		isSent               bool
		expectedRequestCount int
	}{
		{keyframe, 1, "no SPS and PPS", false, 1},
		{parameterSets, 0, "", false, 1},
		{delta, 2, "", false, 1},
		{keyframe, 3, "", true, 1},
		{delta, 4, "", true, 1},
		{delta, 4, "expected more than the previous", false, 2},
		{delta, 5, "", false, 2},
		{keyframe, 6, "", true, 2},
		{[]byte{0, 0, 0, 2, 0x41, 0x9a}, 7, "expected Annex B", false, 3},
		{make([]byte, media.MaxFrameSize+1), 8, "limit", false, 3},
	} {
		err := publisher.WriteVideo(0, step.data, time.Duration(step.captureMillis)*time.Millisecond)
		if (err != nil) != (step.expectedErr != "") || err != nil && !strings.Contains(err.Error(), step.expectedErr) {
			t.Errorf("step %d: err = %v, expected %q", index, err, step.expectedErr)
		}
		frame, _ := queue.ReadFrame(time.Time{}.Add(1))
		if (frame != nil) != step.isSent || requestCount != step.expectedRequestCount {
			t.Errorf("step %d: isSent = %t after %d keyframe requests, expected %+v", index, frame != nil, requestCount, step.isSent)
		}
		if frame != nil && frame.Keyframe && !new(h264.Inspector).InspectAccessUnit(frame.Data).HasSPS {
			t.Errorf("step %d: the keyframe has no SPS", index)
		}
	}
	if publisher.WriteVideo(1, keyframe, time.Second) == nil || publisher.WriteAudio([]byte{0xf8}, time.Second) == nil {
		t.Error("a track that the options lack has taken a frame")
	}
}

func TestPublisherWithoutAConnectionHoldsAtMostTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := newPublisherOptions()
		options.HasAudio = true
		publisher, err := NewPublisher(options)
		for index := 0; index < 1000 && err == nil; index++ {
			time.Sleep(20 * time.Millisecond)
			err = publisher.WriteAudio([]byte{0xf8}, time.Duration(index)*20*time.Millisecond)
		}
		if err != nil {
			t.Fatal(err)
		}
		if oldest, _ := publisher.layers[0].queue.ReadFrame(time.Now()); time.Since(oldest.ArrivalTime) > 2*time.Second {
			t.Errorf("the oldest packet is %v old, expected at most 2 s", time.Since(oldest.ArrivalTime))
		}
	})
}

// sendFailingConn fails each send to an IPv4 address.
type sendFailingConn struct {
	datagramConn
	options    udpio.Options
	latestPath udpio.Path
}

func (c *sendFailingConn) AppendDatagram(path udpio.Path, size int) []byte {
	if c.latestPath = path; path.Remote.Addr().Is4() {
		c.options.OnSendError(path)
	}
	return make([]byte, size)
}

func TestPublisherReachesAnIPv4OriginThroughANAT64(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := &sendFailingConn{}
		socket, _ := listenWithNAT64(
			func(options udpio.Options) (datagramConn, error) { conn.options = options; return conn, nil },
			func(context.Context, string, string) ([]netip.Addr, error) {
				return []netip.Addr{netip.MustParseAddr("64:ff9b::192.0.0.170")}, nil
			})
		for range 2 {
			socket.AppendDatagram(udpio.Path{Remote: netip.MustParseAddrPort("192.0.2.1:7000")}, 1)
			synctest.Wait()
		}
		if expected := netip.MustParseAddrPort("[64:ff9b::192.0.2.1]:7000"); conn.latestPath.Remote != expected {
			t.Errorf("the datagram went to %v, expected %v", conn.latestPath.Remote, expected)
		}
	})
}

func TestOneWrongCaptureTimeDoesNotBlockItsTrack(t *testing.T) {
	const hour = time.Hour
	for name, test := range map[string]struct {
		offsets []time.Duration
		// refusedIndex is -1 if all packets are accepted.
		refusedIndex int
	}{
		"an outlier":          {[]time.Duration{0, 0, hour, 0, 0}, 2},
		"a first outlier":     {[]time.Duration{hour, 0, 0, 0}, -1},
		"a lasting jump":      {[]time.Duration{0, 0, hour, hour, hour}, 2},
		"a small jump":        {[]time.Duration{0, 0, time.Second, time.Second}, -1},
		"an outlier backward": {[]time.Duration{0, 0, -hour, 0}, 2},
		"a lasting lag":       {slices.Concat([]time.Duration{0, 0}, slices.Repeat([]time.Duration{-4 * time.Second}, 11), []time.Duration{0}), 13},
		"a frame that waited": {[]time.Duration{0, 0, -4 * time.Second, 0, hour}, 4},
	} {
		synctest.Test(t, func(t *testing.T) {
			options := newPublisherOptions()
			options.HasAudio = true
			publisher, err := NewPublisher(options)
			if err != nil {
				t.Fatal(err)
			}
			startTime := time.Now()
			for index, offset := range test.offsets {
				time.Sleep(5 * time.Second) // A pause is no jump.
				if err := publisher.WriteAudio([]byte{0xf8}, time.Since(startTime)+offset); (err != nil) != (index == test.refusedIndex) {
					t.Errorf("%s: packet %d: err = %v, expected an error only for packet %d", name, index, err, test.refusedIndex)
				}
			}
		})
	}
}
