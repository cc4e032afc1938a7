package bridge

import (
	"cmp"
	"errors"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

// A program config element starts with elementID, in elementIDSize bits.
const elementID, elementIDSize = 5, 3

// aacConfig is what turns RTMP's raw AAC frames into ADTS.
type aacConfig struct {
	mpeg4audio.AudioSpecificConfig
	// programConfig describes a channel layout that ADTS has no number for. It goes in front of each frame.
	programConfig []byte
}

func parseAACConfig(data []byte) (config *aacConfig, err error) {
	config = &aacConfig{}
	// The library refuses the profiles Main, SSR and LTP, whose configuration has the syntax of LC.
	const lastADTSType, typeShift = 4, 3
	var objectType byte
	if len(data) > 0 && data[0]>>typeShift > 0 && data[0]>>typeShift <= lastADTSType {
		objectType, data = data[0]>>typeShift, slices.Clone(data)
		data[0] ^= (objectType ^ byte(mpeg4audio.ObjectTypeAACLC)) << typeShift
	}
	var position int
	//nolint:staticcheck // Unmarshal does not tell where the program config element starts.
	if err := config.UnmarshalFromPos(data, &position); err != nil {
		return nil, err
	}
	config.Type = cmp.Or(mpeg4audio.ObjectType(objectType), config.Type)
	if config.ChannelConfig == 0 {
		// Without an element here, the frames have their own.
		config.programConfig, _ = copyProgramConfig(data, position)
	}
	return config, nil
}

// copyProgramConfig returns the program config element at a bit position as an element of a raw data block, without its
// comment (ISO/IEC 14496-3, table 4.2).
func copyProgramConfig(data []byte, position int) ([]byte, error) {
	const maxSize = 64
	element, elementPosition := make([]byte, maxSize), 0
	bits.WriteBitsUnsafe(element, &elementPosition, elementID, elementIDSize)
	var failure error
	copyBits := func(count int) int {
		value, err := bits.ReadBits(data, &position, count)
		failure = errors.Join(failure, err)
		bits.WriteBitsUnsafe(element, &elementPosition, value, count)
		return int(value)
	}
	copyBits(10) // The instance tag, object type and sampling frequency.
	channelCount, shortCount := copyBits(4)+copyBits(4)+copyBits(4), copyBits(2)+copyBits(3)
	couplingCount := copyBits(4)
	for _, mixdownSize := range []int{4, 4, 3} {
		if copyBits(1) == 1 {
			copyBits(mixdownSize)
		}
	}
	for remaining := 5*(channelCount+couplingCount) + 4*shortCount; remaining > 0; remaining-- {
		copyBits(1)
	}
	if failure != nil || channelCount == 0 {
		return nil, errors.Join(errMalformedMedia, failure)
	}
	return element[:(elementPosition+7)/8+1], nil // The last byte is the comment's length.
}

// encodeADTS returns nil if ADTS cannot describe the configuration.
func (c *aacConfig) encodeADTS(frame []byte) []byte {
	data, _ := mpeg4audio.ADTSPackets{{
		Type: c.Type, SampleRate: c.SampleRate, ChannelConfig: c.ChannelConfig, AU: slices.Concat(c.programConfig, frame),
	}}.Marshal()
	return data
}

// findProgramConfig returns the program config element at the start of the first ADTS frame, or nil.
func findProgramConfig(data []byte) []byte {
	var frames mpeg4audio.ADTSPackets
	if frames.Unmarshal(data) != nil || frames[0].AU[0]>>(8-elementIDSize) != elementID {
		return nil
	}
	element, _ := copyProgramConfig(frames[0].AU, elementIDSize) // A damaged element counts as none.
	return element
}

// insertProgramConfig puts element in front of the first ADTS frame, if that has no channel layout.
func insertProgramConfig(data, element []byte) []byte {
	var frames mpeg4audio.ADTSPackets
	if element == nil || frames.Unmarshal(data) != nil || frames[0].ChannelConfig != 0 || findProgramConfig(data) != nil {
		return data
	}
	frames[0].AU = slices.Concat(element, frames[0].AU)
	result, _ := frames.Marshal() // It accepts every header that Unmarshal does.
	return result
}
