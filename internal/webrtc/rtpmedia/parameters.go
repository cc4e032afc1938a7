// Package rtpmedia converts between whole frames and standard WebRTC RTP. A Receiver reassembles a
// WHIP host's packets, and a Sender plays a cached stream to a WHEP viewer. Both are sans-I/O
// transport.Endpoint state machines.
package rtpmedia

// Parameters is the result of one SDP negotiation.
type Parameters struct {
	Video, Audio TrackParameters
	// RIDs names the simulcast layers of a host (RFC 8853). Layer i becomes video track i.
	RIDs []string
	// SimulcastSSRCs lists the layers of an "a=ssrc-group:SIM" line, for a host without RIDs.
	SimulcastSSRCs []uint32
	// SimulcastRTXSSRCs holds the "a=ssrc-group:FID" partner of each SimulcastSSRCs entry, or 0.
	SimulcastRTXSSRCs []uint32
	// ParameterSets holds the NAL units of sprop-parameter-sets, without start codes.
	ParameterSets [][]byte
	Extensions    ExtensionIDs
	// ReducedSizeRTCP is true if a host accepts feedback without a leading report (RFC 5506).
	ReducedSizeRTCP bool
}

// TrackParameters describes one media section.
type TrackParameters struct {
	Enabled bool
	MID     string
	// RTXPayloadType is 0 if RFC 4588 retransmission was not negotiated.
	PayloadType, RTXPayloadType uint8
	// REDPayloadType is 0 if RFC 2198 redundancy was not negotiated. Only a viewer's audio has it.
	REDPayloadType uint8
	// SSRC and RTXSSRC belong to the side that sends media. A Receiver learns those that are 0.
	SSRC, RTXSSRC uint32
	// The negotiated RTCP feedback types.
	NACK, PLI, REMB, TransportCC bool
}

// ExtensionIDs holds the negotiated RFC 8285 header extension IDs. An ID of 0 means not negotiated.
type ExtensionIDs struct {
	MID, RID, RepairedRID, TransportCC, AbsSendTime, PlayoutDelay uint8
}
