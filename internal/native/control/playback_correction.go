package control

import (
	"encoding/binary"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
)

// MaxCorrectionCount limits Update.Corrections.
const MaxCorrectionCount = 4

// PlaybackCorrection has the acknowledged totals of an earlier connection whose last report got no answer. The viewer
// has reported the rest on a later connection, so Relay must not count it.
type PlaybackCorrection struct {
	Relay                 ids.RelayID
	Session               ids.SessionID
	Epoch                 ids.Epoch
	WatchTime, FreezeTime time.Duration
	FreezeCount           uint32
}

// Append writes c for an Update, or for a message between relays. A later version may extend the latter.
func (c *PlaybackCorrection) Append(output []byte) []byte {
	output = append(binary.BigEndian.AppendUint64(output, uint64(c.Relay)), c.Session[:]...)
	output = binary.BigEndian.AppendUint32(output, uint32(c.Epoch))
	return binary.BigEndian.AppendUint32(appendDuration(appendDuration(output, c.WatchTime), c.FreezeTime), c.FreezeCount)
}

// ParsePlaybackCorrection parses the result of PlaybackCorrection.Append.
func ParsePlaybackCorrection(message []byte) (PlaybackCorrection, error) {
	fields := fieldReader{input: message}
	correction := fields.readCorrection()
	return correction, fields.getError()
}

func (r *fieldReader) readCorrection() (c PlaybackCorrection) {
	c.Relay = ids.RelayID(r.readUint64())
	r.readArray(c.Session[:])
	c.Epoch = ids.Epoch(r.readUint32())
	c.WatchTime, c.FreezeTime, c.FreezeCount = r.readDuration(), r.readDuration(), r.readUint32()
	return c
}
