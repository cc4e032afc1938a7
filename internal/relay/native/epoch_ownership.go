package native

import (
	"encoding/binary"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/shard"
)

// epochStage is how far a resume has got.
type epochStage byte

const (
	// epochRedeemed only stops media to a silent viewer. The viewer may never get the reply, or may have
	// abandoned the resume, and can then still restart its earlier epoch.
	epochRedeemed epochStage = iota
	// epochConfirmed follows the client's Finished, and closes the earlier epochs.
	epochConfirmed
)

// epochAnnouncement is the payload of membership.KindEpochStarted, in big-endian order.
type epochAnnouncement struct {
	Session control.SessionID
	Epoch   control.Epoch
	Stage   epochStage
}

// epochOwnership stops a session's earlier epochs when a later one starts. The store gives each epoch to one relay,
// and each epoch has its own keys (P4).
type epochOwnership struct {
	group   *shard.Group
	members cascade.Membership
}

func newEpochOwnership(group *shard.Group, members cascade.Membership) *epochOwnership {
	ownership := &epochOwnership{group: group, members: members}
	members.HandleMessages(membership.KindEpochStarted, ownership.handleAnnouncement)
	return ownership
}

// announceEpoch informs the session's earlier epochs here and at previousRelays.
func (o *epochOwnership) announceEpoch(announcement epochAnnouncement, previousRelays []control.RelayID) {
	o.stopEarlierEpochs(announcement)
	payload, _ := binary.Append(nil, binary.BigEndian, announcement) // The type has a fixed size.
	for _, relay := range previousRelays {
		o.members.SendMessage(relay, membership.KindEpochStarted, payload)
	}
}

func (o *epochOwnership) handleAnnouncement(payload []byte) {
	var announcement epochAnnouncement
	if _, err := binary.Decode(payload, binary.BigEndian, &announcement); err == nil {
		o.stopEarlierEpochs(announcement)
	}
}

func (o *epochOwnership) stopEarlierEpochs(announcement epochAnnouncement) {
	o.group.VisitEpochs(announcement.Session, func(now time.Time, session *shard.Session) {
		earlier, isNative := session.Peer().(*connection)
		switch {
		case !isNative || earlier.Epoch >= announcement.Epoch:
		case announcement.Stage == epochConfirmed:
			earlier.Close(now, control.StatusOK)
		default:
			earlier.isSuperseded = true
		}
	})
}
