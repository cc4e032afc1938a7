package bridge

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestOverloadedServerIsNotReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		server := NewServer(Options{MaxShowCount: 4})
		connection := &feedConnection{}
		requireNoError(t, server.addShow(feedID{show: "first"}, connection))
		server.recordOverload(slog.New(slog.NewTextHandler(&log, nil)), 1)
		for _, err := range []error{server.CheckReadiness(), server.addShow(feedID{show: "second"}, connection)} {
			if !errors.Is(err, errOverloaded) || !strings.Contains(log.String(), "slower than real time") {
				t.Errorf("err = %v with the log %q, expected errOverloaded and a warning", err, &log)
			}
		}
		requireNoError(t, server.addShow(feedID{show: "first"}, connection))
		time.Sleep(overloadDuration)
		requireNoError(t, server.CheckReadiness())
	})
}

func TestSilentConnectionsDisplaceOnlyEachOther(t *testing.T) {
	var handshakes handshakeList
	var canceledIndexes []int
	handshakes.addHandshake(&handshake{"192.0.2.1", func() { t.Error("the host's handshake was canceled") }})
	for index := range maxHandshakeCount + 1 {
		handshakes.addHandshake(&handshake{"192.0.2.2", func() { canceledIndexes = append(canceledIndexes, index) }})
	}
	if !slices.Equal(canceledIndexes, []int{0, 1}) {
		t.Errorf("canceledIndexes = %v, expected the oldest two", canceledIndexes)
	}
}

func TestParseStreamID(t *testing.T) {
	for streamID, expected := range map[string]feedID{
		"sale?token=a.b":                                  {"sale", false},
		"#!::r=sale?token=a.b,m=publish":                  {"sale", false},
		"#!::m=publish,u=ann,r=live/sale?token=a.b":       {"sale", false},
		"%23!::r=sale%3Ftoken%3Da.b%26standby%3D1":        {"sale", true},
		"#!::r=sale?token=a.b&standby=true,m=publish\r\n": {"sale", true},
		"#!::r=sale?token=a.b,m=request":                  {},
		"#!::m=publish":                                   {},
		"sale?token=a.b&standby=maybe":                    {},
	} {
		streamKey, idErr := parseStreamID(streamID)
		feed, token, keyErr := parseStreamKey(streamKey)
		if err := errors.Join(idErr, keyErr); feed != expected || (err == nil) != (token == "a.b") {
			t.Errorf("%q gives %v, %q and %v, expected %v", streamID, feed, token, err, expected)
		}
	}
}

func TestParseRenditions(t *testing.T) {
	for text, expected := range map[string]string{
		"640:600":                            "[{640 600 false}]",
		"854:800:baseline ,426:250":          "[{854 800 true} {426 250 false}]",
		"854:800:main":                       "expected PIXELS:KBPS[:baseline]",
		" 426:250, 1920 : 4000\r\n":          "[{1920 4000 false} {426 250 false}]",
		"":                                   "expected PIXELS:KBPS",
		"1280x720:2000":                      "expected PIXELS:KBPS",
		"1280:2000000":                       "expected PIXELS:KBPS",
		"1280:500,426:800":                   "a higher bitrate for each larger size",
		"64:100,64:200,64:300,64:400,64:500": "at most 4",
	} {
		var renditions Renditions
		if err := renditions.UnmarshalText([]byte(text)); !strings.Contains(fmt.Sprint(renditions, err), expected) {
			t.Errorf("%q gives %v and %v, expected %s", text, renditions, err, expected)
		}
	}
}

func TestComputeBitrates(t *testing.T) {
	renditions := Renditions{{LongSide: 1280, Kbps: 2000}, {LongSide: 854, Kbps: 800}, {LongSide: 426, Kbps: 250}}
	for _, test := range []struct {
		longSide  int
		limitKbps float64
		expected  []int
	}{
		{1920, math.Inf(1), []int{2000, 800, 250}},
		{640, 800, []int{707, 447, 249}},
		{1280, 400, []int{400, 252, 140}},
		{1280, 10, []int{200, 126, 70}},
		{320, 10, []int{200, 126, 70}},
	} {
		bitrates := renditions.computeBitrates(test.longSide, test.limitKbps)
		if !slices.Equal(bitrates, test.expected) {
			t.Errorf("%+v: bitrates = %v", test, bitrates)
		}
	}
}

func FuzzParseStreamID(f *testing.F) {
	f.Add("#!::r=live/sale?token=a.b&standby=true,m=publish")
	f.Fuzz(func(t *testing.T, streamID string) {
		streamKey, _ := parseStreamID(streamID) // An error gives an empty key.
		if feed, token, err := parseStreamKey(streamKey); (err == nil) != (token != "" && feed.show != "") {
			t.Errorf("%q gives %v, %q and %v", streamID, feed, token, err)
		}
	})
}
