package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/liverelay/liverelay/internal/store/protocol"
)

// A segment is segmentMagic, formatVersion and a sequence of blocks. A block is a CRC-32C of the
// rest, the payload size, a kind and the payload. Compaction starts a segment, copies the table into
// it between ordinary commits, and then removes the older segments.
const (
	segmentMagic    = "liverelay-store\n"
	formatVersion   = 1
	blockHeaderSize = 9
	maxBlockSize    = 32768 * protocol.RecordSize

	blockRecords = 1
	blockState   = 2
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Disk is a sequence of append-only segments.
type Disk interface {
	// ReadSegments makes all segments durable and returns their contents, oldest first.
	ReadSegments() ([][]byte, error)
	// StartSegment creates the segment that AppendData writes to.
	StartSegment() error
	AppendData(data []byte) error
	SyncData() error
	// RemoveOldSegments removes all segments but the newest.
	RemoveOldSegments() error
}

// Commit is one group commit: changes to make durable, and the replies to send afterwards.
type Commit struct {
	StartsSegment      bool
	Records            []byte
	State              *protocol.ReplicaState // Nil if unchanged.
	RemovesOldSegments bool
	replies            []pendingReply
	messageBytes       int // The size of the requests and replies held.
}

type pendingReply struct {
	send             func(message []byte)
	request, message []byte
}

// WriteToDisk makes the commit durable. After an error the replica must restart from its disk.
func (c *Commit) WriteToDisk(target Disk) error {
	var data []byte
	if c.StartsSegment {
		if err := target.StartSegment(); err != nil {
			return err
		}
		data = append([]byte(segmentMagic), formatVersion)
	}
	maxBlockCount := len(c.Records)/maxBlockSize + 2
	data = slices.Grow(data, len(c.Records)+protocol.StateSize+maxBlockCount*blockHeaderSize)
	for records := range slices.Chunk(c.Records, maxBlockSize) {
		data = AppendBlock(data, blockRecords, records)
	}
	// The state is last: a disk that is torn during its first recovery still has no generation.
	if c.State != nil {
		data = AppendBlock(data, blockState, protocol.AppendState(nil, *c.State))
	}
	if len(data) > 0 {
		if err := target.AppendData(data); err != nil {
			return err
		}
		if err := target.SyncData(); err != nil {
			return err
		}
	}
	if c.RemovesOldSegments {
		return target.RemoveOldSegments()
	}
	return nil
}

func (c *Commit) SendReplies() {
	for _, reply := range c.replies {
		reply.send(reply.message)
	}
}

// AppendBlock appends payload with its kind, size and checksum.
func AppendBlock(dst []byte, kind byte, payload []byte) []byte {
	offset := len(dst)
	dst = binary.BigEndian.AppendUint32(slices.Grow(dst, blockHeaderSize+len(payload)), 0)
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(payload)))
	dst = append(append(dst, kind), payload...)
	binary.BigEndian.PutUint32(dst[offset:], crc32.Checksum(dst[offset+4:], checksumTable))
	return dst
}

// DiskContents is the result of replaying a log.
type DiskContents struct {
	*Ledger
	// DiscardedBytes counts the bytes from each segment's first invalid block on. A torn write and
	// corruption both leave an older state, which recovery repairs from the peers.
	DiscardedBytes int
}

func ReplayLog(source Disk, limits Limits) (DiskContents, error) {
	segments, err := source.ReadSegments()
	if err != nil {
		return DiskContents{}, err
	}
	contents := DiskContents{Ledger: NewLedger(limits, 0)}
	for _, segment := range segments {
		data, hasMagic := bytes.CutPrefix(segment, []byte(segmentMagic))
		// A torn write can leave zeros in place of the version.
		if hasMagic && len(data) > 0 && data[0] != 0 {
			if data[0] != formatVersion {
				return DiskContents{}, fmt.Errorf(
					"store segment has format version %d, expected %d",
					data[0],
					formatVersion,
				)
			}
			data = contents.applyBlocks(data[1:])
		}
		contents.DiscardedBytes += len(data)
	}
	return contents, nil
}

// CutBlock splits the first block from data. kind is 0 if the block is incomplete or corrupt.
func CutBlock(data []byte) (kind byte, payload, remainder []byte) {
	if len(data) < blockHeaderSize {
		return 0, nil, data
	}
	size := blockHeaderSize + uint64(binary.BigEndian.Uint32(data[4:]))
	if size > uint64(len(data)) || crc32.Checksum(data[4:size], checksumTable) != binary.BigEndian.Uint32(data) {
		return 0, nil, data
	}
	return data[8], data[blockHeaderSize:size], data[size:]
}

func (c *DiskContents) applyBlocks(data []byte) []byte {
	for {
		kind, payload, remainder := CutBlock(data)
		switch {
		case kind == blockRecords && len(payload)%protocol.RecordSize == 0:
			c.Table.MergeRecords(payload)
		case kind == blockState && len(payload) == protocol.StateSize:
			c.State = protocol.DecodeState(payload)
		default:
			return data
		}
		data = remainder
	}
}
