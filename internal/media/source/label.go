package source

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"time"
	"unique"

	"github.com/liverelay/liverelay/internal/media/h264"
)

// The label ends a synthetic slice. It is text, so that it contains no start code: the show padded
// with spaces; the frame number, capture time, slice size and rendition in hexadecimal; the CRC-32C of the SPS,
// the PPS and all earlier bytes of the slice in hexadecimal; and the slice's trailing bits.
const (
	maxShowSize    = 128
	fieldsSize     = 8 + 8 + 4 + 1
	checksumOffset = maxShowSize + 2*fieldsSize
	labelSize      = checksumOffset + 2*crc32.Size + 1
	trailingBits   = 0x80
)

// ErrCorruptFrame is wrapped by every error of VerifyFrame.
var ErrCorruptFrame = errors.New("not an intact synthetic frame")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// FrameInfo is what a synthetic frame says about itself.
type FrameInfo struct {
	Show      string
	Rendition uint8
	// FrameNumber counts the frames of one Synthetic from 0. A frame that is not a keyframe depends on
	// the frame with the previous number.
	FrameNumber uint64
	CaptureTime time.Time
	Keyframe    bool
}

func writeLabel(sps, pps, slice []byte, info FrameInfo) {
	label := slice[len(slice)-labelSize:]
	copy(label, fmt.Sprintf("%*s%016x%016x%08x%02x",
		maxShowSize, "", info.FrameNumber, uint64(info.CaptureTime.UnixMicro()), len(slice), info.Rendition))
	copy(label, info.Show)
	checksum := formatChecksum(sps, pps, slice)
	copy(label[checksumOffset:], checksum[:])
}

func formatChecksum(sps, pps, slice []byte) (text [2 * crc32.Size]byte) {
	var checksum uint32
	for _, part := range [...][]byte{sps, pps, slice[:len(slice)-labelSize+checksumOffset]} {
		checksum = crc32.Update(checksum, castagnoliTable, part)
	}
	var encoded [crc32.Size]byte
	binary.BigEndian.PutUint32(encoded[:], checksum)
	hex.Encode(text[:], encoded[:])
	return text
}

// VerifyFrame checks every byte of a synthetic frame's slice, and of a keyframe's parameter sets,
// against the frame's checksum. It accepts the delimiters, SEI and repeated parameter sets that other
// servers insert.
func VerifyFrame(data []byte) (FrameInfo, error) {
	if len(data) < labelSize || data[len(data)-1] != trailingBits {
		return FrameInfo{}, fmt.Errorf("%w: no label in %d bytes", ErrCorruptFrame, len(data))
	}
	label := data[len(data)-labelSize:]
	var fields [fieldsSize]byte
	if _, err := hex.Decode(fields[:], label[maxShowSize:checksumOffset]); err != nil {
		return FrameInfo{}, fmt.Errorf("%w: label: %w", ErrCorruptFrame, err)
	}
	sliceSize := int(binary.BigEndian.Uint32(fields[16:]))
	if sliceSize <= labelSize || sliceSize > len(data) || !bytes.HasSuffix(data[:len(data)-sliceSize], []byte{0, 0, 0, 1}) {
		return FrameInfo{}, fmt.Errorf("%w: no slice of %d bytes in %d bytes", ErrCorruptFrame, sliceSize, len(data))
	}
	prefix, slice := data[:len(data)-sliceSize], data[len(data)-sliceSize:]
	isKeyframe := h264.GetNALType(slice) == h264.NALIDR
	var sps, pps []byte
	for unit := range h264.SplitNALUnits(prefix) {
		switch nalType := h264.GetNALType(unit); {
		case nalType.IsSlice():
			return FrameInfo{}, fmt.Errorf("%w: more than one slice", ErrCorruptFrame)
		case isKeyframe && nalType == h264.NALSPS:
			sps = unit
		case isKeyframe && nalType == h264.NALPPS:
			pps = unit
		}
	}
	if checksum := formatChecksum(sps, pps, slice); !bytes.HasPrefix(label[checksumOffset:], checksum[:]) {
		return FrameInfo{}, fmt.Errorf("%w: checksum mismatch in %d bytes", ErrCorruptFrame, len(data))
	}
	return FrameInfo{
		Show:        unique.Make(string(bytes.TrimRight(label[:maxShowSize], " "))).Value(), // Interned, to avoid an allocation.
		Rendition:   fields[fieldsSize-1],
		FrameNumber: binary.BigEndian.Uint64(fields[:]),
		CaptureTime: time.UnixMicro(int64(binary.BigEndian.Uint64(fields[8:]))),
		Keyframe:    isKeyframe,
	}, nil
}
