package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/protocol"
)

// A history entry is Version, the Unix time in nanoseconds, the call, the state and the verdict.
const historyEntrySize = 1 + 8 + protocol.CallSize + protocol.StateSize + 1

// HistoryEntry is one call that a replica answered.
type HistoryEntry struct {
	protocol.Call
	Time         time.Time // After the fsync, and before the reply was sent.
	Verdict      protocol.Verdict
	Incarnations [store.ReplicaCount]uint64
	// ReplicaGeneration is the generation of the replica. Call.Generation is that of the ticket.
	ReplicaGeneration uint64
}

// OpenHistory opens path for appending, and removes a partial entry that SIGKILL left.
func OpenHistory(path string) (*os.File, error) {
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
		if protocol.Kind(reply.request[1]) != protocol.KindCalls {
			continue
		}
		calls, body := reply.request[protocol.PrefixSize:], reply.message[protocol.PrefixSize:]
		state, results := body[1:protocol.ResultsHeaderSize], body[protocol.ResultsHeaderSize:]
		for ; len(calls) > 0; calls, results = calls[protocol.CallSize:], results[protocol.ResultSize:] {
			data = AppendHistoryEntry(
				data,
				now,
				calls[:protocol.CallSize],
				state,
				protocol.Verdict(results[protocol.ResultSize-1]),
			)
		}
	}
	if len(data) == 0 {
		return nil
	}
	_, err := output.Write(data)
	return err
}

func AppendHistoryEntry(dst []byte, now time.Time, call, state []byte, verdict protocol.Verdict) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, protocol.Version), uint64(now.UnixNano()))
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
		if data[0] != protocol.Version {
			return nil, fmt.Errorf(
				"history entry %d has version %d, expected %d",
				len(entries),
				data[0],
				protocol.Version,
			)
		}
		state := protocol.DecodeState(data[9+protocol.CallSize:])
		entries = append(entries, HistoryEntry{
			Call:              protocol.DecodeCall(data[9:]),
			Time:              time.Unix(0, int64(binary.BigEndian.Uint64(data[1:]))),
			Verdict:           protocol.Verdict(data[historyEntrySize-1]),
			Incarnations:      state.Incarnations,
			ReplicaGeneration: state.Generation,
		})
	}
	return entries, nil
}
