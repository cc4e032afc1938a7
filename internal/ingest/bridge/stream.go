package bridge

import (
	"bytes"
	"io"
	"reflect"
	"time"

	"github.com/asticode/go-astits"
)

// codecName is the FourCC of Enhanced RTMP, for the codecs that have one.
type codecName string

const (
	codecAVC   codecName = "avc1"
	codecHEVC  codecName = "hvc1"
	codecAV1   codecName = "av01"
	codecVP8   codecName = "vp08"
	codecVP9   codecName = "vp09"
	codecMPEG2 codecName = "mp2v" // Also MPEG-1.
	codecMPEG4 codecName = "mp4v"
	codecAAC   codecName = "mp4a"
	codecFLAC  codecName = "fLaC"
)

// container carries one stream to ffmpeg. No single one has all codecs in ffmpeg 5.1.
type container struct {
	inputArguments string
	// writePackets adds timeOffset to each time, and returns when the channel is closed.
	writePackets func(output io.Writer, format *stream, timeOffset time.Duration, packets <-chan packet) error
}

var (
	containerMPEGTS = &container{"-f mpegts -scan_all_pmts 0", writeTransportStream}
	containerFLV    = &container{"-f flv", writeFLV}
	// Without low_delay, the AV1 decoder holds a frame. No codec in this container reorders frames.
	containerMatroska = &container{"-f matroska -flags low_delay", writeMatroska}
)

// stream describes the packets of a track until its next change of codec or configuration. It is immutable.
type stream struct {
	codec     codecName
	isVideo   bool
	container *container
	// element describes the stream in MPEG-TS.
	element astits.PMTElementaryStream
	// config is the codec's configuration in the other containers, or empty.
	config []byte
	// isUnbuffered is true if the protocol sends neither track ahead of the other.
	isUnbuffered bool
}

// hasSameFormat reports whether one run of ffmpeg can read both streams.
func (s *stream) hasSameFormat(other *stream) bool {
	return s.codec == other.codec && s.container == other.container && bytes.Equal(s.config, other.config) &&
		s.element.StreamType == other.element.StreamType && reflect.DeepEqual(s.listCodecDescriptors(), other.listCodecDescriptors())
}

// listCodecDescriptors returns the descriptors that name an audio codec or its channels.
func (s *stream) listCodecDescriptors() (descriptors []*astits.Descriptor) {
	for _, descriptor := range s.element.ElementaryStreamDescriptors {
		if !s.isVideo && (descriptor.Registration != nil || descriptor.Extension != nil ||
			descriptor.AC3 != nil || descriptor.EnhancedAC3 != nil) {
			descriptors = append(descriptors, descriptor)
		}
	}
	return descriptors
}
