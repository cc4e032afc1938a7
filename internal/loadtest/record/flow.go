package record

import (
	"cmp"
	"slices"
	"time"
)

// UnknownKey is the KeyIndex of a flow whose keys the client never derived.
const UnknownKey = -1

// Flow lists the indexes of all SRTP or SRTCP packets of one SSRC between one client and one relay.
// Packets are captured as they enter the link, before emulated loss and duplication.
type Flow struct {
	Relay NodeIndex
	// SSRC is the connection ID for the SDK, plus 1 on the uplink.
	SSRC         uint32
	RTCP, Uplink bool
	// KeyIndex is an index into Observation.Keys, or UnknownKey.
	KeyIndex            int
	FirstTime, LastTime time.Duration
	// Ranges is in order of arrival. An index that was seen twice is in two ranges.
	Ranges []IndexRange
}

// IndexRange is a series of consecutive packet indexes. It includes Last.
type IndexRange struct{ First, Last uint64 }

// AddIndex records a packet with a 48-bit SRTP index or a 31-bit SRTCP index.
func (f *Flow) AddIndex(now time.Duration, index uint64) {
	f.LastTime = now
	if len(f.Ranges) == 0 {
		f.FirstTime = now
	} else if latest := &f.Ranges[len(f.Ranges)-1]; latest.Last+1 == index {
		latest.Last = index
		return
	}
	f.Ranges = append(f.Ranges, IndexRange{index, index})
}

// AddSequenceNumber records an SRTP packet under the index that is nearest to the previous packet's,
// as in RFC 3711, section 3.3.1.
func (f *Flow) AddSequenceNumber(now time.Duration, sequenceNumber uint16) {
	index := int64(sequenceNumber)
	if len(f.Ranges) > 0 {
		previous := f.Ranges[len(f.Ranges)-1].Last
		if nearest := int64(previous) + int64(int16(sequenceNumber-uint16(previous))); nearest >= 0 {
			index = nearest
		}
	}
	f.AddIndex(now, uint64(index))
}

// CountRepeatedIndexes returns how many packets in ranges repeat the index of another.
func CountRepeatedIndexes(ranges []IndexRange) uint64 {
	sorted := slices.SortedFunc(slices.Values(ranges), func(a, b IndexRange) int { return cmp.Compare(a.First, b.First) })
	var repeatCount, nextUnusedIndex uint64
	for _, indexes := range sorted {
		if indexes.First < nextUnusedIndex {
			repeatCount += min(indexes.Last+1, nextUnusedIndex) - indexes.First
		}
		nextUnusedIndex = max(nextUnusedIndex, indexes.Last+1)
	}
	return repeatCount
}
