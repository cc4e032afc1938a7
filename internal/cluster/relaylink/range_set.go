package relaylink

import "slices"

// span is the numbers from start up to, but not including, end.
type span struct{ start, end uint64 }

// rangeSet is a set of numbers, as ascending spans that neither overlap nor touch.
type rangeSet []span

// add is fastest for a span at or near the end.
func (s *rangeSet) add(added span) {
	spans := *s
	endIndex := len(spans)
	for endIndex > 0 && spans[endIndex-1].start > added.end {
		endIndex--
	}
	startIndex := endIndex
	for startIndex > 0 && spans[startIndex-1].end >= added.start {
		startIndex--
	}
	if startIndex < endIndex {
		added = span{min(added.start, spans[startIndex].start), max(added.end, spans[endIndex-1].end)}
	}
	*s = slices.Replace(spans, startIndex, endIndex, added)
}

// end returns the number after the highest, or 0 for an empty set.
func (s rangeSet) end() uint64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].end
}
