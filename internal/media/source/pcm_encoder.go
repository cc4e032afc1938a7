package source

import (
	"math/rand/v2"
	"sync"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
)

const (
	// sampleCount is the number of 8-bit 4:2:0 samples in a macroblock.
	sampleCount = 384
	// macroblockSize adds the aligned mb_type of an I_PCM macroblock.
	macroblockSize        = sampleCount + 2
	maxSyntheticFrameSize = media.MaxFrameSize - 2*macroblockSize
	// surgeHeadroom is the largest surge factor that a picture has room for.
	surgeHeadroom = 16
	frameNumBits  = 16
	// referenceNALHeader has nal_ref_idc 3.
	referenceNALHeader = 0x60
)

// getNoise returns random samples. None is 0, so they need no emulation prevention.
var getNoise = sync.OnceValue(func() []byte {
	random, noise := rand.New(rand.NewPCG(1, 1)), make([]byte, 64<<10)
	for index := range noise {
		noise[index] = byte(64 + random.IntN(128))
	}
	return noise
})

// pcmEncoder writes Constrained Baseline frames of a chosen size: flat or skipped macroblocks, then
// as many uncompressed (I_PCM) macroblocks as the size needs. The last one holds the label.
type pcmEncoder struct {
	macroblockCount int
	sps, pps        []byte
	frameNum, idrID uint32
}

// newPCMEncoder picks the smallest 16:9 picture that holds frameSize bytes.
func newPCMEncoder(frameSize int, hasSurges bool) pcmEncoder {
	if hasSurges {
		frameSize = min(frameSize*surgeHeadroom, maxSyntheticFrameSize)
	}
	width, height := 16, 9
	for width*height*sampleCount < frameSize {
		width, height = width+16, height+9
	}
	const maxLevel31Macroblocks = 3600
	level := byte(31)
	if width*height > maxLevel31Macroblocks {
		level = 40
	}

	sps := h264.BitWriter{Data: []byte{referenceNALHeader | byte(h264.NALSPS), 0x42, 0xe0, level}}
	sps.WriteExpGolomb(0, frameNumBits-4, 2, 1) // ID, log2_max_frame_num_minus4, pic_order_cnt_type, max_num_ref_frames
	sps.WriteBits(0, 1)                         // gaps_in_frame_num_value_allowed_flag
	sps.WriteExpGolomb(uint32(width-1), uint32(height-1))
	sps.WriteBits(0b1100, 4) // frame_mbs_only, direct_8x8_inference, frame_cropping, vui_parameters_present
	sps.WriteTrailingBits()

	pps := h264.BitWriter{Data: []byte{referenceNALHeader | byte(h264.NALPPS)}}
	pps.WriteExpGolomb(0, 0)    // PPS ID, SPS ID
	pps.WriteBits(0, 2)         // entropy_coding_mode, bottom_field_pic_order_in_frame_present
	pps.WriteExpGolomb(0, 0, 0) // one slice group, one reference in each list
	pps.WriteBits(0, 3)         // no weighted prediction
	pps.WriteExpGolomb(0, 0, 0) // quantizer offsets
	pps.WriteBits(0, 3)         // deblocking_filter_control_present, constrained_intra_pred, redundant_pic_cnt_present
	pps.WriteTrailingBits()
	return pcmEncoder{macroblockCount: width * height, sps: sps.Data, pps: pps.Data}
}

// encodeFrame returns an Annex B access unit of about size bytes.
func (e *pcmEncoder) encodeFrame(info FrameInfo, size int, random *rand.Rand) []byte {
	const intraPCMType, interPCMType = 25, 30
	size = min(max(size, 0), maxSyntheticFrameSize)
	writer := h264.BitWriter{Data: make([]byte, 0, size+2*macroblockSize)}
	var sps, pps []byte
	if info.Keyframe {
		sps, pps = e.sps, e.pps
		writer.Data = h264.AppendNALUnit(h264.AppendNALUnit(writer.Data, sps), pps)
		size -= e.macroblockCount // A flat macroblock takes one byte.
	}
	writer.Data = h264.AppendNALUnit(writer.Data, nil)
	sliceOffset := len(writer.Data)
	e.writeSliceHeader(&writer, info.Keyframe)

	pcmCount := min(max((size+macroblockSize/2)/macroblockSize, 1), e.macroblockCount)
	emptyCount, noise := e.macroblockCount-pcmCount, getNoise()
	for range pcmCount {
		if info.Keyframe {
			for range emptyCount {
				writer.WriteBits(0b00100_1_1_1, 8) // I_16x16 with DC prediction, and no coefficients
			}
			writer.WriteExpGolomb(intraPCMType)
		} else {
			writer.WriteExpGolomb(uint32(emptyCount), interPCMType) // mb_skip_run, mb_type
		}
		writer.AlignToByte()
		writer.Data = append(writer.Data, noise[random.IntN(len(noise)-sampleCount):][:sampleCount]...)
		emptyCount = 0
	}
	writer.WriteTrailingBits()
	writeLabel(sps, pps, writer.Data[sliceOffset:], info)
	return writer.Data
}

func (e *pcmEncoder) writeSliceHeader(writer *h264.BitWriter, isKeyframe bool) {
	const pSliceType, iSliceType = 5, 7
	nalType, sliceType := h264.NALSlice, uint32(pSliceType)
	if e.frameNum++; isKeyframe {
		nalType, sliceType, e.frameNum = h264.NALIDR, iSliceType, 0
	}
	writer.WriteBits(referenceNALHeader|uint32(nalType), 8)
	writer.WriteExpGolomb(0, sliceType, 0) // first_mb_in_slice, slice_type, PPS ID
	writer.WriteBits(e.frameNum, frameNumBits)
	if isKeyframe {
		e.idrID ^= 1
		writer.WriteExpGolomb(e.idrID)
		writer.WriteBits(0, 2) // no_output_of_prior_pics, long_term_reference
	} else {
		writer.WriteBits(0, 3) // num_ref_idx_active_override, ref_pic_list_modification, adaptive_ref_pic_marking_mode
	}
	writer.WriteExpGolomb(0) // slice_qp_delta
}
