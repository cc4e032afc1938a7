package signaling

import (
	"errors"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/liverelay/liverelay/internal/webrtc/peer"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the expected answers in testdata")

var testTransport = Transport{
	Credentials: peer.Credentials{Ufrag: "ufrag", Password: "0123456789abcdefghijklmn"},
	Fingerprint: peer.FormatFingerprint([32]byte{0xab}),
	Addresses:   []netip.AddrPort{netip.MustParseAddrPort("[2001:db8::1]:7000"), netip.MustParseAddrPort("192.0.2.1:7000")},
}

// Each name starts with its protocol.
var offerNames = []string{"whip-ffmpeg", "whip-simulcast", "whep-profiles", "whep-minimal"}

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func readTestFile(tb testing.TB, name string) string {
	text, err := os.ReadFile("testdata/" + name + ".sdp")
	requireNoError(tb, err)
	return string(text)
}

func TestAnswers(t *testing.T) {
	for _, name := range offerNames {
		text := readTestFile(t, name+".offer")
		for _, variant := range []string{text, "\uFEFF" + strings.ReplaceAll(text, "\n", " \r\n\r\n")} {
			offer, err := ParseOffer(variant, Protocol(name[:4]))
			requireNoError(t, err)
			assignSSRCs(&offer.Parameters, 100)
			answer := regexp.MustCompile(`o=- \d+`).ReplaceAllString(strings.ReplaceAll(offer.BuildAnswer(testTransport), "\r", ""), "o=- 1")
			if *shouldUpdate {
				requireNoError(t, os.WriteFile("testdata/"+name+".answer.sdp", []byte(answer), 0o644))
			}
			if expected := readTestFile(t, name+".answer"); answer != expected {
				t.Errorf("%s: answer:\n%s\nexpected:\n%s", name, answer, expected)
			}
		}
	}
}

func TestPlaybackProfile(t *testing.T) {
	for _, test := range []struct {
		name, username, profiles, expectedProfile string
		isBaselineOnly                            bool
	}{
		{"Chromium in software", "-", "42001f 42e01f 4d001f f4001f", "f4001f", false},
		{"Chromium in hardware", "-", "42001f 42e01f 4d001f f4001f 64001f", "64001f", false},
		{"Safari", "-", "640C1F 42e01f", "640c1f", false},
		{"Firefox", "mozilla...THIS_IS_SDPARTA-140.0", "42e01f", "42e01f", false},
		{"Main", "-", "42e01f 4d001f", "4d001f", true},
		{"Baseline", "-", "42e01f", "42e01f", true},
		{"malformed", "-", "64", "42e01f", true},
	} {
		parameters := NewOfferParameters()
		parameters.Audio.Enabled = false
		text := strings.Replace(BuildOffer(WHEP, testTransport, parameters), "o=-", "o="+test.username, 1)
		var payloadTypes string
		for index, profile := range strings.Fields(test.profiles) {
			payloadTypes += fmt.Sprint(" ", 110+index)
			text += fmt.Sprintf("a=rtpmap:%d H264/90000\r\na=fmtp:%[1]d packetization-mode=1;profile-level-id=%s\r\n", 110+index, profile)
		}
		offer, err := ParseOffer(strings.Replace(text, " 106 107", payloadTypes, 1), WHEP)
		requireNoError(t, err)
		if profile := offer.getProfileLevelID(); profile != test.expectedProfile || offer.IsBaselineOnly != test.isBaselineOnly {
			t.Errorf("%+v: profile = %s, IsBaselineOnly = %v", test, profile, offer.IsBaselineOnly)
		}
	}
}

func TestInvalidOffers(t *testing.T) {
	for _, test := range []struct {
		old, new, expected string
		isUnsupported      bool
	}{
		{"v=0", "hello", "malformed SDP", false},
		{"a=ice-pwd:abc", "a=ice-pwd:", "ice-pwd has 19 characters", false},
		{"a=fingerprint", "a=other", "no fingerprint", false},
		{"sha-256", "sha-1", "is not a sha-256", false},
		{"a=mid:1", "", "mid is", false},
		{"s=-", "s=" + strings.Repeat("x", MaxSDPSize), "the limit is 65536", false},
		{"m=audio", strings.Repeat("m=text 9 RTP/AVP 1\n", 16) + "m=audio", "18 media sections", false},
		{"H264", "H265", "does not list H.264", true},
		{"OPUS", "PCMA", "does not list Opus", true},
		{"a=sendonly", "a=recvonly", "sendrecv or sendonly", true},
		{"a=rid:2 send", "a=rid:2 send\na=rid:3 send\na=rid:4 send", "5 simulcast layers", true},
	} {
		_, err := ParseOffer(strings.ReplaceAll(readTestFile(t, "whip-simulcast.offer"), test.old, test.new), WHIP)
		if _, isUnsupported := errors.AsType[UnsupportedError](err); err == nil || !strings.Contains(err.Error(), test.expected) || isUnsupported != test.isUnsupported {
			t.Errorf("error = %#v, expected %q", err, test.expected)
		}
	}
}

func TestBothSidesAgreeOnParameters(t *testing.T) {
	for _, protocol := range []Protocol{WHIP, WHEP} {
		for _, tracks := range []struct{ hasAudio, hasVideo bool }{{true, true}, {true, false}, {false, true}} {
			offered := NewOfferParameters()
			offered.Audio.Enabled, offered.Video.Enabled = tracks.hasAudio, tracks.hasVideo
			if tracks.hasVideo {
				offered.ParameterSets = [][]byte{{0x67, 0x42}, {0x68}}
			}
			offer, err := ParseOffer(BuildOffer(protocol, testTransport, offered), protocol)
			requireNoError(t, err)
			answer, err := parseAnswer(offer.BuildAnswer(testTransport), protocol, offered)
			requireNoError(t, err)
			if !tracks.hasAudio {
				offer.Parameters.Audio.SSRC = 0
			} else if !tracks.hasVideo {
				offer.Parameters.Video.SSRC = 0
			}
			if !reflect.DeepEqual(answer.parameters, offer.Parameters) || len(answer.candidates) != 4 {
				t.Errorf("%s %+v: client has %+v and %v, relay has %+v", protocol, tracks, answer.parameters, answer.candidates, offer.Parameters)
			}
		}
	}
}

func FuzzParseOffer(f *testing.F) {
	for _, name := range offerNames {
		f.Add(readTestFile(f, name+".offer"))
		f.Add(readTestFile(f, name+".answer"))
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, protocol := range []Protocol{WHIP, WHEP} {
			if offer, err := ParseOffer(text, protocol); err == nil {
				_, err = parseAnswer(offer.BuildAnswer(testTransport), protocol, offer.Parameters)
				requireNoError(t, err)
			}
		}
	})
}

func FuzzParseFragment(f *testing.F) {
	f.Add(Fragment{}.BuildRestart(testTransport))
	f.Fuzz(func(t *testing.T, text string) {
		if fragment, err := ParseFragment(text); err == nil {
			if reply, err := ParseFragment(fragment.BuildRestart(testTransport)); err != nil || reply.Credentials != testTransport.Credentials {
				t.Errorf("reply = %+v, %v", reply, err)
			}
		}
	})
}
