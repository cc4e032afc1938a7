// Package registry connects every node to the Raft group that holds the state of all shows. A Service runs on each
// voter, and a Client on each node. journal/registry.md gives the reasons.
package registry

import (
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	// streamPath is for clients, and forwardedStreamPath for a voter that passes a client's stream on to the leader.
	streamPath          = "/v1/registry/stream"
	forwardedStreamPath = "/v1/registry/forwarded-stream"
	// sparePath is for the spare of a redundantStream. Its first message is leaderMessage.SpareKey.
	sparePath      = "/v1/registry/spare"
	localQueryPath = "/v1/registry/query"

	// heartbeatInterval applies while a client has a connection or a call, and idleHeartbeatInterval otherwise.
	heartbeatInterval     = 500 * time.Millisecond
	idleHeartbeatInterval = 2 * time.Second
	// MaxPageSize is the highest limit of ListShows.
	MaxPageSize = 50_000
)

// clientMessage is also a heartbeat. A client sends none before the leader's first, empty leaderMessage.
type clientMessage struct {
	// Session is 0 for a client without a session.
	Session state.SessionID `cbor:"1,keyasint,omitzero"`
	// IsPing asks for IsPong. At most one is unanswered.
	IsPing   bool      `cbor:"2,keyasint,omitzero"`
	Requests []request `cbor:"3,keyasint,omitempty"`
	// CueIndex is that of the latest leaderMessage whose decisions the origin has handled.
	CueIndex uint64 `cbor:"4,keyasint,omitzero"`
	// EventWindow is how many events the client may hold.
	EventWindow int            `cbor:"5,keyasint,omitzero"`
	Delivered   []state.Serial `cbor:"6,keyasint,omitempty"`
	Failed      []state.Serial `cbor:"7,keyasint,omitempty"`
	// IsNearLeader means that the stream's voter is in the client's region.
	IsNearLeader bool `cbor:"8,keyasint,omitzero"`
	// RoundTripTime is the duration of the stream's fastest ping, or maxPingTimeout before the first.
	RoundTripTime time.Duration `cbor:"9,keyasint,omitzero"`
}

// request has a Command, or else reads Show, or else lists up to Limit shows after Show.
type request struct {
	ID uint64 `cbor:"1,keyasint"`
	// Deadline is the registry's time after which the leader must not propose Command, or 0.
	Deadline int64 `cbor:"2,keyasint,omitzero"`
	// Command is an encoded state.Command, which the leader proposes unchanged.
	Command []byte `cbor:"3,keyasint,omitempty"`
	Show    string `cbor:"4,keyasint,omitzero"`
	Limit   int    `cbor:"5,keyasint,omitzero"`
}

type leaderMessage struct {
	IsPong bool `cbor:"1,keyasint,omitzero"`
	// Time is the registry's, in Unix microseconds.
	Time      int64                 `cbor:"2,keyasint"`
	Replies   []reply               `cbor:"3,keyasint,omitempty"`
	Decisions []succession.Decision `cbor:"4,keyasint,omitempty"`
	// CueIndex is set if a post waits for these decisions.
	CueIndex          uint64      `cbor:"5,keyasint,omitzero"`
	Events            []lentEvent `cbor:"6,keyasint,omitempty"`
	PendingEventCount int         `cbor:"7,keyasint,omitzero"`
	// SpareKey offers a spare connection. It is set once, when a stream first carries a post or its confirmation.
	SpareKey string `cbor:"8,keyasint,omitzero"`
	// SendInterval is the least time between two messages of the stream, in each direction.
	SendInterval time.Duration `cbor:"9,keyasint,omitzero"`
	// SessionCount tells how many other clients would open new connections together with this one.
	SessionCount int `cbor:"10,keyasint,omitzero"`
	// Redirect is the only field in the messages that precede the leader's first.
	Redirect *redirect `cbor:"11,keyasint,omitzero"`
}

// redirect comes from a voter that does not lead: after each change of its leader, and every idleHeartbeatInterval.
type redirect struct {
	// LeaderIndex is nil without a leader. It is only a hint, because a client may have a previous list of voters.
	LeaderIndex *uint `cbor:"1,keyasint,omitzero"`
}

type reply struct {
	ID      uint64         `cbor:"1,keyasint"`
	Refusal *state.Refusal `cbor:"2,keyasint,omitzero"`
	// UnconfirmedRegion is that of an origin that may lack a change of cues.
	UnconfirmedRegion string           `cbor:"3,keyasint,omitzero"`
	Shows             []state.ShowInfo `cbor:"4,keyasint,omitempty"`
}

type lentEvent struct {
	Serial state.Serial `cbor:"1,keyasint"`
	Event  state.Event  `cbor:"2,keyasint"`
}

// localQuery reads one voter's applied state: the states of Shows, and the nodes of Region.
type localQuery struct {
	Shows  []string `json:"shows,omitempty"`
	Region string   `json:"region,omitempty"`
	// StartingShow asks for its Cues and Patch.
	StartingShow string `json:"starting_show,omitempty"`
}

type localAnswer struct {
	States []control.ShowState `json:"states"`
	Nodes  []state.Node        `json:"nodes,omitempty"`
	Cues   []cue.Cue           `json:"cues,omitempty"`
	Patch  shows.SettingsPatch `json:"patch,omitzero"`
	// HasLeader is false if the voter may be cut off from the others.
	HasLeader bool `json:"has_leader"`
}

// IsProvisional makes rpc.CallHedged prefer another voter's answer.
func (a localAnswer) IsProvisional() bool { return !a.HasLeader }

// sendMessages sends the result of takeOutput after each signal, until ctx ends. What accumulates during one
// Send and the following sendInterval goes into the next message.
func sendMessages[Message any](
	ctx context.Context, stream *redundantStream, wake signal, takeOutput func() (_ Message, sendInterval time.Duration),
) {
	var flushTimer <-chan time.Time
	for {
		var err error
		select {
		case <-ctx.Done():
			return
		case <-flushTimer:
			err = stream.Flush()
		case <-wake:
			if message, sendInterval := takeOutput(); sendInterval == 0 {
				err = stream.Send(state.Encode(message))
			} else if err = stream.SendAlternating(state.Encode(message)); err == nil {
				periodic.Sleep(ctx, sendInterval)
				flushTimer = time.After(sendInterval)
			}
		}
		if err != nil {
			stream.Close()
		}
	}
}

// signal wakes sendMessages. It has a capacity of 1.
type signal chan struct{}

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}
