package signaling

import (
	"encoding/hex"
	"slices"
	"strings"

	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
)

// Negotiation is what a relay needs to know of an accepted offer.
type Negotiation struct {
	Remote Transport
	// DTLSClient is true if the relay starts the DTLS handshake.
	DTLSClient bool
	// IsFFmpeg is true if the host is ffmpeg's WHIP muxer.
	IsFFmpeg bool
	// IsBaselineOnly is true if a viewer's decoder may lack the High profile.
	IsBaselineOnly bool
	Parameters     rtpmedia.Parameters
}

// Offer is a client's accepted offer.
type Offer struct {
	Negotiation
	protocol    Protocol
	description *description
}

// ParseOffer validates an offer and selects its formats. The error is an UnsupportedError if the
// offer is well-formed.
func ParseOffer(text string, protocol Protocol) (*Offer, error) {
	remote, err := parseDescription(text, protocol == WHIP)
	if err != nil {
		return nil, err
	}
	negotiation := Negotiation{
		Remote: remote.transport,
		// As the DTLS 1.3 client, a relay sends media one round trip sooner (journal/webrtc-handshake.md).
		DTLSClient: remote.setup == "actpass" || remote.setup == "passive",
		IsFFmpeg:   protocol == WHIP && remote.username == "FFmpeg",
		Parameters: selectServedParameters(remote.parameters, protocol),
	}
	offer := &Offer{Negotiation: negotiation, protocol: protocol, description: remote}
	offer.IsBaselineOnly = protocol == WHEP && !offer.decodesHighProfile()
	return offer, nil
}

// decodesHighProfile reports whether the selected format includes High without B-frames. Firefox offers only Baseline,
// but its decoders have High (journal/codecs.md).
func (o *Offer) decodesHighProfile() bool {
	profile := o.getProfileLevelID()[:2]
	return profile == highProfile || profile == high444Profile || strings.HasPrefix(o.description.username, "mozilla...")
}

// selectServedParameters removes the offered feedback types and extensions that a relay would not act on.
func selectServedParameters(parameters rtpmedia.Parameters, protocol Protocol) rtpmedia.Parameters {
	audio, video, extensions := &parameters.Audio, &parameters.Video, &parameters.Extensions
	audio.PLI, audio.REMB, video.REMB = false, false, false
	extensions.AbsSendTime, video.REDPayloadType = 0, 0
	if extensions.TransportCC == 0 || !video.TransportCC && !audio.TransportCC {
		video.TransportCC, audio.TransportCC = false, false
		extensions.TransportCC = 0
	}
	if protocol == WHIP {
		extensions.PlayoutDelay, audio.REDPayloadType = 0, 0
		return parameters
	}
	audio.NACK = false
	audio.RTXPayloadType = 0
	// Without RTX, a retransmission would repeat an SRTP index.
	video.NACK = video.NACK && video.RTXPayloadType != 0
	extensions.MID, extensions.RID, extensions.RepairedRID = 0, 0, 0 // The answer names the SSRCs.
	// The report block in each compound packet is an RTT sample.
	parameters.ReducedSizeRTCP = false
	assignSSRCs(&parameters, drawFirstSSRC())
	return parameters
}

// BuildAnswer returns the answer of the relay that local describes.
func (o *Offer) BuildAnswer(local Transport) string {
	answer := localDescription{transport: local, parameters: o.Parameters, setup: "passive", profileLevelID: o.getProfileLevelID(), isSender: o.protocol == WHEP}
	if o.DTLSClient {
		answer.setup = "active"
	}
	isAccepted := func(s *section) bool { return s == o.description.video || s == o.description.audio }
	var mids []string
	for _, s := range o.description.sections {
		if isAccepted(s) {
			mids = append(mids, s.getValue("mid"))
		}
	}
	answer.writeSession(mids)
	answer.writeLine("a=ice-lite")
	for _, s := range o.description.sections {
		if isAccepted(s) {
			offered := strings.Fields(strings.Join(s.getValues("extmap"), " "))
			answer.writeTrack(s.MediaName.Media, func(uri string) bool { return slices.Contains(offered, uri) })
			continue
		}
		answer.writeLine("m=%s 0 %s %s", s.MediaName.Media, strings.Join(s.MediaName.Protos, "/"), strings.Join(s.MediaName.Formats, " "))
		answer.writeLine("c=IN IP4 0.0.0.0")
		answer.writeLine("a=mid:%s", s.getValue("mid"))
		answer.writeLine("a=inactive")
	}
	return answer.String()
}

func (o *Offer) getProfileLevelID() string {
	if o.description.video != nil {
		for _, f := range o.description.video.parseFormats() {
			profile, err := hex.DecodeString(f.getParameter("profile-level-id"))
			if f.payloadType == o.Parameters.Video.PayloadType && err == nil && len(profile) == 3 {
				return hex.EncodeToString(profile)
			}
		}
	}
	return defaultProfileLevelID
}
