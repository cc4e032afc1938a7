package signaling

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pion/sdp/v3"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
)

const (
	maxSectionCount = 16
	// maxExtensionID is the largest ID that fits the one-byte header of RFC 8285.
	maxExtensionID = 14
	// maxIdentifierSize is the longest MID or RID that fits that header.
	maxIdentifierSize = 16
)

// UnsupportedError reports a well-formed description whose media liverelay cannot carry.
type UnsupportedError string

func (e UnsupportedError) Error() string { return string(e) }

// section is one media section. Attributes that it lacks are read from the session level.
type section struct {
	*sdp.MediaDescription
	sessionAttributes []sdp.Attribute
}

// description is the part of an offer or answer that liverelay uses.
type description struct {
	sections []*section
	// video and audio are the sections in use, or nil.
	video, audio *section
	transport    Transport
	setup        string
	// username is the first field of the o= line.
	username   string
	candidates []udpio.Path
	parameters rtpmedia.Parameters
}

func (s *section) getValues(key string) (values []string) {
	for _, attributes := range [][]sdp.Attribute{s.Attributes, s.sessionAttributes} {
		for _, attribute := range attributes {
			if attribute.Key == key {
				values = append(values, strings.TrimSpace(attribute.Value))
			}
		}
		if values != nil {
			break
		}
	}
	return values
}

func (s *section) getValue(key string) string { return append(s.getValues(key), "")[0] }

// parseDescription parses the SDP of a side that sends media if isSender, and receives it otherwise.
func parseDescription(text string, isSender bool) (*description, error) {
	if len(text) > MaxSDPSize {
		return nil, fmt.Errorf("SDP has %d bytes, the limit is %d", len(text), MaxSDPSize)
	}
	var session sdp.SessionDescription
	if err := session.UnmarshalString(strings.Join(splitLines(text), "\r\n") + "\r\n"); err != nil {
		return nil, fmt.Errorf("malformed SDP: %.200s", err.Error())
	}
	if count := len(session.MediaDescriptions); count == 0 || count > maxSectionCount {
		return nil, fmt.Errorf("SDP has %d media sections, expected 1 to %d", count, maxSectionCount)
	}
	d := description{username: session.Origin.Username}
	var first *section
	for _, mediaDescription := range session.MediaDescriptions {
		s := &section{mediaDescription, session.Attributes}
		d.sections = append(d.sections, s)
		slot := map[string]**section{"video": &d.video, "audio": &d.audio}[s.MediaName.Media]
		if slot != nil && *slot == nil && s.isActive(isSender) {
			*slot = s
			if first == nil {
				first = s
			}
		}
	}
	if first == nil {
		return nil, UnsupportedError("SDP has no audio or video section with direction sendrecv or " + getDirection(isSender))
	}
	if err := d.parseTransport(first); err != nil {
		return nil, err
	}
	return &d, d.parseTracks(isSender)
}

func getDirection(isSender bool) string {
	if isSender {
		return "sendonly"
	}
	return "recvonly"
}

func (s *section) isActive(isSender bool) bool {
	return (s.MediaName.Port.Value != 0 || s.getValues("bundle-only") != nil) &&
		s.getValues("inactive") == nil && s.getValues(getDirection(!isSender)) == nil
}

func (d *description) parseTransport(s *section) error {
	if s.getValue("ice-ufrag") == "" {
		s = d.sections[0] // A bundle-only section has no transport attributes (RFC 8843 7.1.3).
	}
	d.transport.Credentials = peer.Credentials{Ufrag: s.getValue("ice-ufrag"), Password: s.getValue("ice-pwd")}
	if err := d.transport.Credentials.Validate(); err != nil {
		return err
	}
	d.setup = s.getValue("setup")
	for _, other := range d.sections {
		for _, value := range other.getValues("candidate") {
			if path, ok := parseCandidate(value); ok && !slices.Contains(d.candidates, path) {
				d.candidates = append(d.candidates, path)
			}
		}
	}
	sortCandidates(d.candidates)
	err := fmt.Errorf("SDP has no fingerprint for mid %.40q", s.getValue("mid"))
	for _, value := range s.getValues("fingerprint") {
		d.transport.Fingerprint = peer.Fingerprint(value)
		if _, _, err = d.transport.Fingerprint.Parse(); err == nil {
			break
		}
	}
	return err
}

func (d *description) parseTracks(isSender bool) error {
	if d.audio != nil {
		if _, err := d.parseTrack(d.audio, &d.parameters.Audio, "Opus", rankOpus); err != nil {
			return err
		}
	}
	if d.video == nil {
		return nil
	}
	d.parameters.ReducedSizeRTCP = d.video.getValues("rtcp-rsize") != nil
	if !isSender {
		_, err := d.parseTrack(d.video, &d.parameters.Video, "H.264 with packetization-mode=1", rankPlaybackH264)
		return err
	}
	selected, err := d.parseTrack(d.video, &d.parameters.Video, "H.264", rankIngestH264)
	if err != nil {
		return err
	}
	for encoded := range strings.SplitSeq(selected.getParameter("sprop-parameter-sets"), ",") {
		if set, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(encoded, "=")); err == nil && len(set) > 0 {
			d.parameters.ParameterSets = append(d.parameters.ParameterSets, set)
		}
	}
	return d.parseSimulcast()
}

// parseTrack fills track from the section's format with the highest positive rank.
func (d *description) parseTrack(s *section, track *rtpmedia.TrackParameters, codecName string, rank func(*format) int) (*format, error) {
	formats := s.parseFormats()
	selected := &format{}
	for _, candidate := range formats {
		if rank(candidate) > rank(selected) {
			selected = candidate
		}
	}
	if rank(selected) == 0 {
		return nil, UnsupportedError(fmt.Sprintf("the %s section does not list %s", s.MediaName.Media, codecName))
	}
	*track = rtpmedia.TrackParameters{Enabled: true, MID: s.getValue("mid"), PayloadType: selected.payloadType}
	for _, feedback := range listFeedback(track) {
		*feedback.value = slices.Contains(selected.feedback, feedback.name)
	}
	for _, repair := range formats {
		isRTX := strings.HasPrefix(repair.encoding, "rtx/")
		if isRTX && repair.getParameter("apt") == strconv.Itoa(int(selected.payloadType)) {
			track.RTXPayloadType = repair.payloadType
		}
		if repair.encoding == redEncoding && repair.parameters == formatREDParameters(selected.payloadType) {
			track.REDPayloadType = repair.payloadType
		}
	}
	if pair := s.getSSRCGroup("FID"); len(pair) == 2 {
		track.SSRC, track.RTXSSRC = pair[0], pair[1]
	} else {
		ssrc, _, _ := strings.Cut(s.getValue("ssrc"), " ")
		track.SSRC = parseNumber(ssrc)
	}
	for _, value := range s.getValues("extmap") {
		fields := append(strings.Fields(value), "", "")
		text, _, _ := strings.Cut(fields[0], "/")
		for _, extension := range listExtensions(&d.parameters.Extensions) {
			if id := parseNumber(text); extension.name == fields[1] && id <= maxExtensionID {
				*extension.value = uint8(id)
			}
		}
	}
	return selected, validateIdentifier("mid", track.MID)
}

func (d *description) parseSimulcast() error {
	for _, value := range d.video.getValues("rid") {
		if fields := strings.Fields(value); len(fields) >= 2 && fields[1] == "send" {
			if err := validateIdentifier("rid", fields[0]); err != nil {
				return err
			}
			d.parameters.RIDs = append(d.parameters.RIDs, fields[0])
		}
	}
	if d.parameters.RIDs == nil {
		d.parameters.SimulcastSSRCs = d.video.getSSRCGroup("SIM")
	} else {
		// OBS lists SSRCs as well, in an order that need not be that of the RIDs.
		d.parameters.Video.SSRC, d.parameters.Video.RTXSSRC = 0, 0
	}
	const maxLayerCount = int(media.LastVideoTrack-media.FirstVideoTrack) + 1
	if count := len(d.parameters.RIDs) + len(d.parameters.SimulcastSSRCs); count > maxLayerCount {
		return UnsupportedError(fmt.Sprintf("SDP has %d simulcast layers, the limit is %d", count, maxLayerCount))
	}
	for _, ssrc := range d.parameters.SimulcastSSRCs {
		partners := append(d.video.getSSRCGroup(fmt.Sprint("FID ", ssrc)), 0)
		d.parameters.SimulcastRTXSSRCs = append(d.parameters.SimulcastRTXSSRCs, partners[0])
	}
	return nil
}

// getSSRCGroup returns the SSRCs that follow prefix in the first ssrc-group that starts with it.
func (s *section) getSSRCGroup(prefix string) (ssrcs []uint32) {
	for _, value := range s.getValues("ssrc-group") {
		if members, ok := strings.CutPrefix(value, prefix+" "); ok {
			for member := range strings.FieldsSeq(members) {
				ssrcs = append(ssrcs, parseNumber(member))
			}
			break
		}
	}
	return ssrcs
}

// parseNumber returns 0 unless text is a decimal number of 32 bits.
func parseNumber(text string) uint32 {
	number, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0
	}
	return uint32(number)
}

func validateIdentifier(attribute, value string) error {
	if value == "" || len(value) > maxIdentifierSize || strings.ContainsFunc(value, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return fmt.Errorf("%s is %.40q, expected 1 to %d printable characters", attribute, value, maxIdentifierSize)
	}
	return nil
}
