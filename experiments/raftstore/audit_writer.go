package raftstore

import (
	"math"
	"os"
	"time"

	"github.com/liverelay/liverelay/internal/store/protocol"
	"github.com/liverelay/liverelay/internal/store/replica"
)

// auditWriter gives the audit its evidence: the history file, and an
// unsynced copy of the applied records in the format that ReadSnapshot reads.
type auditWriter struct {
	history *os.File
	disk    unsyncedDisk
	copied  *stateMachine
}

type unsyncedDisk struct{ *replica.FileDisk }

func (unsyncedDisk) SyncData() error { return nil }

// openAuditWriter appends to historyFile, and writes segments to directory.
func openAuditWriter(historyFile, directory string) (w *auditWriter, err error) {
	w = &auditWriter{disk: unsyncedDisk{&replica.FileDisk{Directory: directory}}}
	if _, err = w.disk.ReadSegments(); err == nil {
		w.history, err = replica.OpenHistory(historyFile)
	}
	return w, err
}

// WriteCalls records calls that became durable at syncTime, and that machine has just applied.
func (w *auditWriter) WriteCalls(machine *stateMachine, syncTime time.Time, calls []byte, verdicts []protocol.Verdict) error {
	changes := replica.Commit{State: &machine.State, StartsSegment: w.copied != machine}
	w.copied = machine
	if changes.StartsSegment {
		changes.Records, _ = machine.Table.AppendPage(nil, 0, math.MaxInt)
	}
	var history []byte
	state := protocol.AppendState(nil, machine.State)
	for index, verdict := range verdicts {
		call := calls[index*protocol.CallSize:][:protocol.CallSize]
		history = replica.AppendHistoryEntry(history, syncTime, call, state, verdict)
		session := protocol.DecodeCall(call).Session
		value, _ := machine.Table.FindEntry(session)
		changes.Records = protocol.AppendRecord(changes.Records, session, value.Record)
	}
	if _, err := w.history.Write(history); err != nil {
		return err
	}
	return changes.WriteToDisk(w.disk)
}

// Close closes both files.
func (w *auditWriter) Close() error {
	w.disk.CloseSegment()
	return w.history.Close()
}
