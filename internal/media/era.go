package media

import "cmp"

// Era raises all positions and generations that one viewer receives, in their 6 highest bits.
//
// A viewer discards positions that it has passed. A new origin continues above every position that any relay
// remembers, but after all relays have restarted only the viewer remembers. A relay cannot trust a viewer to move the
// show's positions, so it moves that viewer to the next era. Caches and links between relays use only era 0.
type Era uint8

const (
	// eraShift leaves room for a Unix time in milliseconds until the year 2109.
	eraShift = 42
	// MaxEra keeps a position within 48 bits.
	MaxEra Era = 1<<(48-eraShift) - 1
)

// SplitEra returns the era of a position that a viewer reports, and the position in era 0.
func (p Position) SplitEra() (Era, Position) { return Era(p >> eraShift), p & (1<<eraShift - 1) }

// InEra returns the frame as a viewer in era receives it. The viewers of one era share a copy and its
// packetizations, and those of further eras get their own, so no viewer can multiply the cache's size.
func (f *Frame) InEra(era Era) *Frame {
	if era == 0 {
		return f
	}
	offset := uint64(era) << eraShift
	f.copies.mutex.Lock()
	defer f.copies.mutex.Unlock()
	if f.eraFrame != nil && f.eraFrame.Position == f.Position+Position(offset) {
		return f.eraFrame
	}
	eraFrame := f.Clone()
	eraFrame.Generation += Generation(offset)
	eraFrame.Position += Position(offset)
	eraFrame.original = f
	if f.eraFrame == nil {
		f.eraFrame = eraFrame
		f.chargeCopy(FrameOverhead)
	}
	return eraFrame
}

// Original is the inverse of InEra.
func (f *Frame) Original() *Frame { return cmp.Or(f.original, f) }
