package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

// A history entry is protocolVersion, the Unix time in nanoseconds, the call, the state and the verdict.
const historyEntrySize = 1 + 8 + CallSize + stateSize + 1

// HistoryEntry is one call that a replica answered.
type HistoryEntry struct {
	Call
	Time         time.Time // After the fsync, and before the reply was sent.
	Verdict      Verdict
	Incarnations [ReplicaCount]uint64
	// ReplicaGeneration is the generation of the replica. Call.Generation is that of the ticket.
	ReplicaGeneration uint64
}

// openHistory opens path for appending, and removes a partial entry that SIGKILL left.
func openHistory(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil {
		err = file.Truncate(size - size%historyEntrySize)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// writeHistory records the messages as they are on the wire, and uses none of the replica's state.
func writeHistory(output io.Writer, now time.Time, replies []pendingReply) error {
	var data []byte
	for _, reply := range replies {
		if messageKind(reply.request[1]) != kindCalls {
			continue
		}
		calls, body := reply.request[prefixSize:], reply.message[prefixSize:]
		state, results := body[1:resultsHeaderSize], body[resultsHeaderSize:]
		for ; len(calls) > 0; calls, results = calls[CallSize:], results[resultSize:] {
			data = appendHistoryEntry(data, now, calls[:CallSize], state, Verdict(results[resultSize-1]))
		}
	}
	if len(data) == 0 {
		return nil
	}
	_, err := output.Write(data)
	return err
}

func appendHistoryEntry(dst []byte, now time.Time, call, state []byte, verdict Verdict) []byte {
	dst = byteOrder.AppendUint64(append(dst, protocolVersion), uint64(now.UnixNano()))
	return append(append(append(dst, call...), state...), byte(verdict))
}

// ReadHistory reads the file that TestingOptions.HistoryFile names.
func ReadHistory(path string) ([]HistoryEntry, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	entries, err := parseHistory(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return entries, nil
}

func parseHistory(data []byte) ([]HistoryEntry, error) {
	entries := make([]HistoryEntry, 0, len(data)/historyEntrySize)
	for ; len(data) >= historyEntrySize; data = data[historyEntrySize:] {
		if data[0] != protocolVersion {
			return nil, fmt.Errorf("history entry %d has version %d, expected %d", len(entries), data[0], protocolVersion)
		}
		state := decodeState(data[9+CallSize:])
		entries = append(entries, HistoryEntry{
			Call:              DecodeCall(data[9:]),
			Time:              time.Unix(0, int64(byteOrder.Uint64(data[1:]))),
			Verdict:           Verdict(data[historyEntrySize-1]),
			Incarnations:      state.incarnations,
			ReplicaGeneration: state.generation,
		})
	}
	return entries, nil
}
