package h264

import "math/bits"

// bitReader reads a NAL unit's payload and skips emulation prevention bytes. After a read past the
// end, failed is true and reads return 0.
type bitReader struct {
	data      []byte
	current   byte
	bitCount  int
	zeroCount int
	failed    bool
}

func (r *bitReader) readBits(count int) (value uint32) {
	for range count {
		if r.bitCount == 0 {
			r.loadByte()
		}
		r.bitCount--
		value = value<<1 | uint32(r.current>>r.bitCount&1)
	}
	return value
}

func (r *bitReader) loadByte() {
	if r.zeroCount >= 2 && len(r.data) > 0 && r.data[0] == 3 {
		r.data, r.zeroCount = r.data[1:], 0
	}
	r.current, r.bitCount = 0, 8
	if len(r.data) == 0 {
		r.failed = true
		return
	}
	r.current, r.data = r.data[0], r.data[1:]
	if r.zeroCount++; r.current != 0 {
		r.zeroCount = 0
	}
}

// readExpGolomb reads ue(v) (H.264 section 9.1).
func (r *bitReader) readExpGolomb() uint32 {
	for zeroCount := range 32 {
		if r.readBits(1) == 1 {
			return 1<<zeroCount - 1 + r.readBits(zeroCount)
		}
	}
	r.failed = true
	return 0
}

// BitWriter appends syntax elements to Data, and inserts emulation prevention bytes.
type BitWriter struct {
	Data     []byte
	current  byte
	bitCount int
}

// WriteBits writes the count lowest bits of value.
func (w *BitWriter) WriteBits(value uint32, count int) {
	for shift := count - 1; shift >= 0; shift-- {
		w.current = w.current<<1 | byte(value>>shift&1)
		if w.bitCount++; w.bitCount < 8 {
			continue
		}
		if size := len(w.Data); w.current <= 3 && size >= 2 && w.Data[size-1] == 0 && w.Data[size-2] == 0 {
			w.Data = append(w.Data, 3)
		}
		w.Data, w.bitCount = append(w.Data, w.current), 0
	}
}

// WriteExpGolomb writes each value as ue(v).
func (w *BitWriter) WriteExpGolomb(values ...uint32) {
	for _, value := range values {
		w.WriteBits(value+1, 2*bits.Len32(value+1)-1)
	}
}

// AlignToByte writes zero bits up to the next byte boundary.
func (w *BitWriter) AlignToByte() { w.WriteBits(0, (8-w.bitCount)%8) }

// WriteTrailingBits ends a NAL unit.
func (w *BitWriter) WriteTrailingBits() {
	w.WriteBits(1, 1)
	w.AlignToByte()
}
