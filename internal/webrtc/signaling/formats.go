package signaling

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pion/sdp/v3"

	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
)

// maxFeedbackCount limits the rtcp-fb values of one format, because a wildcard applies to every format.
const maxFeedbackCount = 16

// namedField ties a name in SDP to a field of rtpmedia.Parameters, for both parsing and writing.
type namedField[T any] struct {
	name  string
	value *T
}

func listFeedback(track *rtpmedia.TrackParameters) []namedField[bool] {
	return []namedField[bool]{{"nack", &track.NACK}, {"nack pli", &track.PLI}, {"goog-remb", &track.REMB}, {"transport-cc", &track.TransportCC}}
}

// audioExtensionCount is how many leading items of listExtensions also apply to audio.
const audioExtensionCount = 3

func listExtensions(ids *rtpmedia.ExtensionIDs) []namedField[uint8] {
	return []namedField[uint8]{
		{sdp.SDESMidURI, &ids.MID},
		{sdp.TransportCCURI, &ids.TransportCC},
		{sdp.ABSSendTimeURI, &ids.AbsSendTime},
		{sdp.SDESRTPStreamIDURI, &ids.RID},
		{sdp.SDESRepairRTPStreamIDURI, &ids.RepairedRID},
		{"http://www.webrtc.org/experiments/rtp-hdrext/playout-delay", &ids.PlayoutDelay},
	}
}

// format is one payload type of a media section.
type format struct {
	payloadType uint8
	// encoding is the rtpmap value in lower case, such as "h264/90000".
	encoding   string
	parameters string
	feedback   []string
}

// parseFormats returns the section's formats in its order of preference. It omits payload types 64
// to 95, which cannot be told from RTCP (RFC 5761 4).
func (s *section) parseFormats() (formats []*format) {
	formatsByName := map[string][]*format{}
	for _, name := range s.MediaName.Formats {
		if number, err := strconv.ParseUint(name, 10, 7); err == nil && formatsByName[name] == nil && (number < 64 || number > 95) {
			formatsByName[name] = []*format{{payloadType: uint8(number)}}
			formats = append(formats, formatsByName[name]...)
		}
	}
	formatsByName["*"] = formats
	for _, attribute := range s.Attributes {
		name, value, _ := strings.Cut(attribute.Value, " ")
		for _, f := range formatsByName[name] {
			switch {
			case attribute.Key == "rtpmap":
				f.encoding = strings.ToLower(value)
			case attribute.Key == "fmtp":
				f.parameters = value
			case attribute.Key == "rtcp-fb" && len(f.feedback) < maxFeedbackCount:
				f.feedback = append(f.feedback, value)
			}
		}
	}
	return formats
}

func (f *format) getParameter(name string) string {
	for parameter := range strings.SplitSeq(f.parameters, ";") {
		if key, value, _ := strings.Cut(strings.TrimSpace(parameter), "="); strings.EqualFold(key, name) {
			return value
		}
	}
	return ""
}

const redEncoding = "red/48000/2"

// formatREDParameters returns the fmtp value for a primary and one redundant block of payloadType (RFC 2198 5).
func formatREDParameters(payloadType uint8) string { return fmt.Sprintf("%d/%[1]d", payloadType) }

func rankOpus(f *format) int {
	if strings.HasPrefix(f.encoding, "opus/48000") {
		return 1
	}
	return 0
}

// rankH264 returns 0 unless f is H.264. It prefers packetization-mode=1, and then a later matching prefix
// of profile-level-id.
func rankH264(f *format, prefixes ...string) int {
	if f.encoding != "h264/90000" {
		return 0
	}
	profile := strings.ToLower(f.getParameter("profile-level-id"))
	rank := 2 + slices.IndexFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(profile, prefix) })
	if f.getParameter("packetization-mode") == "1" {
		rank += 1 + len(prefixes)
	}
	return rank
}

// rankIngestH264 prefers Constrained Baseline, which every viewer decodes.
func rankIngestH264(f *format) int { return rankH264(f, "4d", "420", "42c", "42e") }

// The first byte of profile-level-id.
const highProfile, high444Profile = "64", "f4"

// rankPlaybackH264 prefers the most capable decoder: High decodes Main and Constrained Baseline.
// The current SPS cannot decide, because a host may start later or reconnect with another profile.
// High 4:4:4 ranks below High, because browsers decode it only in software.
func rankPlaybackH264(f *format) int {
	// An absent mode means 0 (RFC 6184 8.1), but a library such as pion omits it and accepts fragments.
	if mode := f.getParameter("packetization-mode"); mode != "1" && mode != "" {
		return 0
	}
	return rankH264(f, "42", "4d", high444Profile, highProfile)
}
