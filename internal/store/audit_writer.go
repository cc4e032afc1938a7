package store

import (
	"math"
	"os"
	"time"
)

// AuditWriter gives the audit its evidence for another Implementation: the history file, and an
// unsynced copy of the applied records in the format that ReadSnapshot reads.
type AuditWriter struct {
	history *os.File
	disk    unsyncedDisk
	copied  *StateMachine
}

type unsyncedDisk struct{ *FileDisk }

func (unsyncedDisk) SyncData() error { return nil }

// OpenAuditWriter appends to historyFile, and writes segments to directory.
func OpenAuditWriter(historyFile, directory string) (w *AuditWriter, err error) {
	w = &AuditWriter{disk: unsyncedDisk{&FileDisk{Directory: directory}}}
	if _, err = w.disk.ReadSegments(); err == nil {
		w.history, err = openHistory(historyFile)
	}
	return w, err
}

// WriteCalls records calls that became durable at syncTime, and that machine has just applied.
func (w *AuditWriter) WriteCalls(machine *StateMachine, syncTime time.Time, calls []byte, verdicts []Verdict) error {
	r := &machine.replica
	changes := commit{state: &r.state, startsSegment: w.copied != machine}
	if w.copied = machine; changes.startsSegment {
		changes.records, _ = r.table.appendPage(nil, 0, math.MaxInt)
	}
	var history []byte
	state := appendState(nil, r.state)
	for index, verdict := range verdicts {
		call := calls[index*CallSize:][:CallSize]
		history = appendHistoryEntry(history, syncTime, call, state, verdict)
		session := DecodeCall(call).Session
		value, _ := r.table.getEntry(session)
		changes.records = appendRecord(changes.records, session, value.Record)
	}
	if _, err := w.history.Write(history); err != nil {
		return err
	}
	return changes.writeTo(w.disk)
}

// Close closes both files.
func (w *AuditWriter) Close() error {
	w.disk.CloseSegment()
	return w.history.Close()
}
