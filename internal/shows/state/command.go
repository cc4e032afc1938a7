package state

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// Version is the first byte of each command and snapshot, which CBOR (RFC 8949) follows. Both are stored, and the types
// without numeric keys use the names of their fields.
const Version = 1

// Command is one entry of the log. It has exactly one field besides Show.
type Command struct {
	// Show is the subject of PostCue, DeleteCue, Patch and End.
	Show    string   `cbor:"1,keyasint,omitzero"`
	PostCue *cue.Cue `cbor:"2,keyasint,omitzero"`
	// DeleteCue is a cue's key.
	DeleteCue string               `cbor:"3,keyasint,omitzero"`
	Patch     *shows.SettingsPatch `cbor:"4,keyasint,omitzero"`
	End       *succession.End      `cbor:"5,keyasint,omitzero"`
	Reports   *Reports             `cbor:"6,keyasint,omitzero"`
	// CloseSession is for a node that stops, and ExpireSession for one without heartbeats.
	CloseSession  SessionID  `cbor:"7,keyasint,omitzero"`
	ExpireSession SessionID  `cbor:"8,keyasint,omitzero"`
	Suspect       *Suspicion `cbor:"9,keyasint,omitzero"`
	// AdvanceTime handles the deadlines that are due. No other command does, so that a new leader can wait for reports.
	AdvanceTime       bool           `cbor:"10,keyasint,omitzero"`
	PostEvent         *Event         `cbor:"11,keyasint,omitzero"`
	AcknowledgeEvents []Serial       `cbor:"12,keyasint,omitzero"`
	Import            []ImportedShow `cbor:"13,keyasint,omitzero"`
	// PatchTime dates Patch on the clock of ends, which is a region's. The log's clock may be ahead of that.
	PatchTime int64 `cbor:"14,keyasint,omitzero"`
}

// Reports holds the changed connections of one session.
type Reports struct {
	Session SessionID `cbor:"1,keyasint"`
	// Number rises with each command of the session, so that a delayed one has no effect.
	Number uint64 `cbor:"2,keyasint"`
	// Node, if set, opens the session, and means that Reports has all of its connections.
	Node    *Node               `cbor:"3,keyasint,omitzero"`
	Reports []succession.Report `cbor:"4,keyasint,omitzero"`
}

// Suspicion says that a session's connections to a show count as interrupted, because its heartbeats have stopped.
type Suspicion struct {
	Show    string    `cbor:"1,keyasint"`
	Session SessionID `cbor:"2,keyasint"`
	// Number is that of the session's latest Reports. A later one overrides the suspicion.
	Number uint64 `cbor:"3,keyasint"`
}

// Effects is the result of a Command.
type Effects struct {
	// ChangedShows may have a new succession.Decision.
	ChangedShows []string
	// Refusal is set if the command has changed nothing because of a conflict or a limit.
	Refusal *Refusal
}

// Refusal has the HTTP status for the backend.
type Refusal struct {
	Status  int    `cbor:"1,keyasint"`
	Message string `cbor:"2,keyasint"`
}

func newRefusal(status int, format string, arguments ...any) *Refusal {
	return &Refusal{status, fmt.Sprintf(format, arguments...)}
}

// The decoder takes any string that the encoder writes, and the arrays of a whole fleet.
var decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: 1 << 24, MaxMapPairs: 1 << 24}.DecMode()

// Encode returns Version and value, which is a Command or a message that carries this package's types.
func Encode(value any) []byte {
	encoded, err := cbor.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return append([]byte{Version}, encoded...)
}

// Decode reverses Encode. value does not refer to encoded afterwards.
func Decode(encoded []byte, value any) error {
	if len(encoded) == 0 || encoded[0] != Version {
		return fmt.Errorf("%T has version %v, expected %d", value, encoded[:min(1, len(encoded))], Version)
	}
	return decoding.Unmarshal(encoded[1:], value)
}
