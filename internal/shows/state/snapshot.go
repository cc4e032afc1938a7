package state

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/bits"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// record is an element of a snapshot, which is a CBOR sequence (RFC 8742). The header comes last, and marks its end.
type record struct {
	Show   *show    `cbor:"1,keyasint,omitzero"`
	Serial Serial   `cbor:"2,keyasint,omitzero"`
	Event  *Event   `cbor:"3,keyasint,omitzero"`
	Table  *idTable `cbor:"4,keyasint,omitzero"`
	Header *header  `cbor:"5,keyasint,omitzero"`
}

var snapshotEncoding, _ = cbor.CoreDetEncOptions().EncMode()

// Snapshot returns a function that writes the present state, and may run beside later commands. Equal states give equal bytes.
func (s *State) Snapshot() func(io.Writer) error {
	s.epoch++
	showTree, outbox, tables, copied := s.shows.Copy(), s.outbox.Copy(), s.usedIDs.clone(), s.header
	copied.Sessions, copied.RegionTimes, copied.GatewayOutages = maps.Clone(s.Sessions), maps.Clone(s.RegionTimes), slices.Clone(s.GatewayOutages)
	return func(output io.Writer) error {
		writer := bufio.NewWriterSize(output, 1<<16)
		err, encoder := writer.WriteByte(Version), snapshotEncoding.NewEncoder(writer)
		writeRecord := func(r record) bool {
			if err == nil {
				err = encoder.Encode(r)
			}
			return err == nil
		}
		showTree.Scan(func(_ string, sh *show) bool { return writeRecord(record{Show: sh}) })
		outbox.Scan(func(serial Serial, event *Event) bool { return writeRecord(record{Serial: serial, Event: event}) })
		for _, table := range tables {
			writeRecord(record{Table: &table})
		}
		writeRecord(record{Header: &copied})
		return cmp.Or(err, writer.Flush())
	}
}

// Restore reads what Snapshot has written. An empty input is the state of an empty log.
func Restore(input io.Reader) (*State, error) {
	s, reader := New(), bufio.NewReaderSize(input, 1<<16)
	switch version, err := reader.ReadByte(); {
	case errors.Is(err, io.EOF):
		return s, nil
	case err != nil:
		return nil, err
	case version != Version:
		return nil, fmt.Errorf("the registry's snapshot has version %d, expected %d", version, Version)
	}
	for decoder := decoding.NewDecoder(reader); ; {
		var r record
		switch err := decoder.Decode(&r); {
		case err != nil:
			return nil, fmt.Errorf("read the registry's snapshot: %w", err)
		case r.Show != nil:
			s.shows.Load(r.Show.Name, r.Show)
			s.setDeadline(r.Show, r.Show.Deadline)
			s.indexConnections(r.Show)
			s.cueSize += measureCues(r.Show.Cues)
		case r.Event != nil:
			s.outbox.Load(r.Serial, r.Event)
		case r.Table != nil && len(r.Table.Slots)%slotSize == 0 && bits.OnesCount(uint(len(r.Table.Slots)/slotSize)) == 1:
			s.usedIDs = append(s.usedIDs, *r.Table)
		case r.Header != nil && r.Header.Sessions != nil && r.Header.RegionTimes != nil:
			s.header = *r.Header
			return s, nil
		default:
			return nil, errors.New("the registry's snapshot has an invalid record")
		}
	}
}
