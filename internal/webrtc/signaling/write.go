package signaling

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
)

const defaultProfileLevelID = "42e01f" // Constrained Baseline, level 3.1.

// localDescription writes an offer or an answer.
type localDescription struct {
	sdpWriter
	transport      Transport
	parameters     rtpmedia.Parameters
	setup          string
	profileLevelID string
	isSender       bool
}

func (d *localDescription) writeSession(mids []string) {
	d.writeLine("v=0")
	d.writeLine("o=- %d 2 IN IP4 127.0.0.1", rand.Int64N(1<<62))
	d.writeLine("s=liverelay")
	d.writeLine("t=0 0")
	d.writeLine("a=group:BUNDLE %s", strings.Join(mids, " "))
}

// writeTrack writes the media section of kind, with the header extensions that isOffered accepts.
func (d *localDescription) writeTrack(kind string, isOffered func(uri string) bool) {
	track, extensions := d.parameters.Video, listExtensions(&d.parameters.Extensions)
	if kind == "audio" {
		track, extensions = d.parameters.Audio, extensions[:audioExtensionCount]
	}
	payloadTypes := fmt.Sprint(track.PayloadType)
	if track.RTXPayloadType != 0 {
		payloadTypes = fmt.Sprint(track.PayloadType, track.RTXPayloadType)
	}
	if track.REDPayloadType != 0 {
		payloadTypes += fmt.Sprint(" ", track.REDPayloadType)
	}
	d.writeLine("m=%s 9 UDP/TLS/RTP/SAVPF %s", kind, payloadTypes)
	d.writeLine("c=IN IP4 0.0.0.0")
	d.writeLine("a=mid:%s", track.MID)
	d.writeCredentials(d.transport.Credentials)
	d.writeLine("a=ice-options:trickle")
	d.writeLine("a=fingerprint:%s", d.transport.Fingerprint)
	d.writeLine("a=setup:%s", d.setup)
	d.writeLine("a=%s", getDirection(d.isSender))
	d.writeLine("a=rtcp-mux")
	d.writeLine("a=rtcp-mux-only")
	if kind == "video" && d.parameters.ReducedSizeRTCP {
		d.writeLine("a=rtcp-rsize")
	}
	for _, extension := range extensions {
		if *extension.value != 0 && isOffered(extension.name) {
			d.writeLine("a=extmap:%d %s", *extension.value, extension.name)
		}
	}
	if kind == "audio" {
		d.writeLine("a=rtpmap:%d opus/48000/2", track.PayloadType)
		d.writeLine("a=fmtp:%d minptime=10;useinbandfec=1;stereo=1;sprop-stereo=1", track.PayloadType)
		d.writeRTXFormat(track, media.AudioTrack.GetClockRate())
		if track.REDPayloadType != 0 {
			d.writeLine("a=rtpmap:%d %s", track.REDPayloadType, redEncoding)
			d.writeLine("a=fmtp:%d %s", track.REDPayloadType, formatREDParameters(track.PayloadType))
		}
	} else {
		d.writeVideoFormats(track)
	}
	for _, feedback := range listFeedback(&track) {
		if *feedback.value {
			d.writeLine("a=rtcp-fb:%d %s", track.PayloadType, feedback.name)
		}
	}
	if d.isSender {
		d.writeSources(kind, track)
	}
	// Candidates belong to the first section of a bundle.
	d.writeCandidates(d.transport.Addresses)
	d.transport.Addresses = nil
}

func (d *localDescription) writeVideoFormats(track rtpmedia.TrackParameters) {
	d.writeLine("a=rtpmap:%d H264/90000", track.PayloadType)
	parameters := "level-asymmetry-allowed=1;packetization-mode=1;profile-level-id=" + d.profileLevelID
	direction := "recv"
	if d.isSender {
		direction = "send"
		separator := ";sprop-parameter-sets="
		for _, set := range d.parameters.ParameterSets {
			parameters, separator = parameters+separator+base64.StdEncoding.EncodeToString(set), ","
		}
	}
	d.writeLine("a=fmtp:%d %s", track.PayloadType, parameters)
	d.writeRTXFormat(track, media.FirstVideoTrack.GetClockRate())
	for _, rid := range d.parameters.RIDs {
		d.writeLine("a=rid:%s %s", rid, direction)
	}
	if len(d.parameters.RIDs) > 0 {
		d.writeLine("a=simulcast:%s %s", direction, strings.Join(d.parameters.RIDs, ";"))
	}
}

func (d *localDescription) writeRTXFormat(track rtpmedia.TrackParameters, clockRate int64) {
	if track.RTXPayloadType != 0 {
		d.writeLine("a=rtpmap:%d rtx/%d", track.RTXPayloadType, clockRate)
		d.writeLine("a=fmtp:%d apt=%d", track.RTXPayloadType, track.PayloadType)
	}
}

func (d *localDescription) writeSources(kind string, track rtpmedia.TrackParameters) {
	d.writeLine("a=msid:liverelay %s", kind)
	if kind == "video" && len(d.parameters.RIDs) > 0 {
		return
	}
	ssrcs := []uint32{track.SSRC}
	if kind == "video" && len(d.parameters.SimulcastSSRCs) > 1 {
		ssrcs = d.parameters.SimulcastSSRCs
		d.writeLine("a=ssrc-group:SIM %s", strings.Trim(fmt.Sprint(ssrcs), "[]"))
	} else if track.RTXSSRC != 0 {
		ssrcs = append(ssrcs, track.RTXSSRC)
		d.writeLine("a=ssrc-group:FID %d %d", track.SSRC, track.RTXSSRC)
	}
	for _, ssrc := range ssrcs {
		d.writeLine("a=ssrc:%d cname:liverelay", ssrc)
		d.writeLine("a=ssrc:%d msid:liverelay %s", ssrc, kind)
	}
}

func drawFirstSSRC() uint32 { return 1<<16 + rand.Uint32N(1<<30) }

// assignSSRCs gives a sender's streams distinct SSRCs, starting with the audio at first.
func assignSSRCs(parameters *rtpmedia.Parameters, first uint32) {
	parameters.Audio.SSRC, parameters.Audio.RTXSSRC = first, 0
	parameters.Video.SSRC, parameters.Video.RTXSSRC = first+16, 0
	if parameters.Video.RTXPayloadType != 0 {
		parameters.Video.RTXSSRC = first + 32
	}
}
