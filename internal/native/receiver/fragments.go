package receiver

import (
	"bytes"
	"slices"

	"github.com/liverelay/liverelay/internal/native/chunk"
)

// fragmentTable holds the fragments whose other half is missing. The key is the sequence number modulo
// chunk.MaxReportedPackets, so a fragment stays for as long as a report could confirm it.
type fragmentTable map[uint16]chunk.Packet

// addFragment returns the packet that was split, once fragment completes it.
func (t fragmentTable) addFragment(fragment chunk.Packet) (whole chunk.Packet, ok bool) {
	head, tail := fragment, t[(fragment.SequenceNumber+1)%chunk.MaxReportedPackets]
	if fragment.Type == chunk.TypeTail {
		head, tail = t[(fragment.SequenceNumber-1)%chunk.MaxReportedPackets], fragment
	}
	if !head.IsHead() || tail.Type != chunk.TypeTail || head.SequenceNumber+1 != tail.SequenceNumber ||
		head.SSRC != tail.SSRC {
		fragment.Payload = bytes.Clone(fragment.Payload)
		t[fragment.SequenceNumber%chunk.MaxReportedPackets] = fragment
		return chunk.Packet{}, false
	}
	delete(t, head.SequenceNumber%chunk.MaxReportedPackets)
	delete(t, tail.SequenceNumber%chunk.MaxReportedPackets)
	head.Type = chunk.GetWholeType(head.Type)
	head.Payload = slices.Concat(head.Payload, tail.Payload)
	return head, true
}
