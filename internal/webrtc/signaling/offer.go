package signaling

import (
	"errors"
	"slices"

	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
)

// NewOfferParameters returns what the Go clients offer: H.264 with RTX and all feedback, and Opus.
func NewOfferParameters() rtpmedia.Parameters {
	parameters := rtpmedia.Parameters{
		Audio:      rtpmedia.TrackParameters{Enabled: true, MID: "0", PayloadType: 111, TransportCC: true},
		Video:      rtpmedia.TrackParameters{Enabled: true, MID: "1", PayloadType: 106, RTXPayloadType: 107, NACK: true, PLI: true, TransportCC: true},
		Extensions: rtpmedia.ExtensionIDs{MID: 4, RID: 10, RepairedRID: 11, TransportCC: 3},
	}
	assignSSRCs(&parameters, drawFirstSSRC())
	return parameters
}

// BuildOffer returns a client's offer. It has no candidates: the server learns them from their checks.
func BuildOffer(protocol Protocol, local Transport, parameters rtpmedia.Parameters) string {
	offer := localDescription{transport: local, parameters: parameters, setup: "actpass", profileLevelID: defaultProfileLevelID, isSender: protocol == WHIP}
	var kinds, mids []string
	if parameters.Audio.Enabled {
		kinds, mids = append(kinds, "audio"), append(mids, parameters.Audio.MID)
	}
	if parameters.Video.Enabled {
		kinds, mids = append(kinds, "video"), append(mids, parameters.Video.MID)
	}
	offer.writeSession(mids)
	for _, kind := range kinds {
		offer.writeTrack(kind, func(string) bool { return true })
	}
	return offer.String()
}

// parseAnswer returns the server's description, with the parameters that both sides have agreed on.
func parseAnswer(text string, protocol Protocol, offered rtpmedia.Parameters) (*description, error) {
	answer, err := parseDescription(text, protocol == WHEP)
	if err != nil {
		return nil, err
	}
	if len(answer.candidates) == 0 {
		return nil, errors.New("SDP has no UDP or passive TCP candidate with an IP address")
	}
	if protocol == WHEP {
		return answer, nil
	}
	agreed := &answer.parameters
	if answer.audio != nil {
		agreed.Audio.SSRC = offered.Audio.SSRC
		agreed.Audio.RTXSSRC = offered.Audio.RTXSSRC
	}
	if answer.video == nil {
		return answer, nil
	}
	agreed.Video.SSRC, agreed.Video.RTXSSRC = offered.Video.SSRC, offered.Video.RTXSSRC
	agreed.SimulcastSSRCs, agreed.ParameterSets = offered.SimulcastSSRCs, offered.ParameterSets
	for _, rid := range offered.RIDs {
		if slices.Contains(answer.video.getValues("rid"), rid+" recv") {
			agreed.RIDs = append(agreed.RIDs, rid)
		}
	}
	return answer, nil
}
