package bridge

import (
	"encoding/binary"
	"io"
	"slices"
	"time"
)

// matroskaCodecIDs lists the codecs of Enhanced RTMP that reach ffmpeg in Matroska.
var matroskaCodecIDs = map[codecName]string{
	codecAV1: "V_AV1", codecVP8: "V_VP8", codecVP9: "V_VP9",
	"Opus": "A_OPUS", codecFLAC: "A_FLAC", "ac-3": "A_AC3", "ec-3": "A_EAC3", ".mp3": "A_MPEG/L3",
}

// These are element IDs of RFC 9559, section 5.1.
const (
	elementEBML, elementDocType               = "\x1a\x45\xdf\xa3", "\x42\x82"
	elementInfo, elementTimestampScale        = "\x15\x49\xa9\x66", "\x2a\xd7\xb1"
	elementTracks, elementTrackEntry          = "\x16\x54\xae\x6b", "\xae"
	elementTrackNumber, elementTrackType      = "\xd7", "\x83"
	elementCodecID, elementCodecPrivate       = "\x86", "\x63\xa2"
	elementCluster, elementTime, elementBlock = "\x1f\x43\xb6\x75", "\xe7", "\xa3"
	elementAudio, elementChannels             = "\xe1", "\x9f"
	segmentOfUnknownSize                      = "\x18\x53\x80\x67\xff"
	// blockHeader has track 1, the cluster's time and the keyframe flag. Decoders find keyframes by themselves.
	blockHeader = "\x81\x00\x00\x80"
)

// writeMatroska writes one cluster for each packet, with times in microseconds.
func writeMatroska(output io.Writer, format *stream, timeOffset time.Duration, packets <-chan packet) error {
	const trackTypeVideo, trackTypeAudio = 1, 2
	// Opus without a configuration is stereo. All other codecs state their channels.
	track := slices.Concat(encodeInteger(elementTrackType, trackTypeAudio), encodeElement(elementAudio, encodeInteger(elementChannels, 2)))
	if format.isVideo {
		track = encodeInteger(elementTrackType, trackTypeVideo)
	} else if len(format.config) > 0 {
		track = append(track, encodeElement(elementCodecPrivate, format.config)...)
	}
	header := slices.Concat(
		encodeElement(elementEBML, encodeElement(elementDocType, []byte("matroska"))),
		[]byte(segmentOfUnknownSize),
		encodeElement(elementInfo, encodeInteger(elementTimestampScale, int64(time.Microsecond))),
		encodeElement(elementTracks, encodeElement(elementTrackEntry,
			encodeInteger(elementTrackNumber, 1), encodeElement(elementCodecID, []byte(matroskaCodecIDs[format.codec])), track)))
	for next := range packets {
		cluster := encodeElement(elementCluster,
			encodeInteger(elementTime, (next.pts+timeOffset).Microseconds()), encodeElement(elementBlock, []byte(blockHeader), next.data))
		if _, err := output.Write(append(header, cluster...)); err != nil {
			return err
		}
		header = nil
	}
	return nil
}

// encodeElement writes the size in 8 bytes (RFC 8794, section 4).
func encodeElement(id string, parts ...[]byte) []byte {
	body := slices.Concat(parts...)
	return append(binary.BigEndian.AppendUint64([]byte(id), 1<<56|uint64(len(body))), body...)
}

func encodeInteger(id string, value int64) []byte {
	return encodeElement(id, binary.BigEndian.AppendUint64(nil, uint64(value)))
}
