package native

import (
	"encoding/binary"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/relay/sessionlog"
	"github.com/liverelay/liverelay/internal/relay/shard"
)

// epochStage is how far a resume has got.
type epochStage byte

const (
	// epochRedeemed closes earlier unfinished resumes. A finished epoch only stops its media while the viewer is
	// silent: the viewer may never get the reply, and can then still restart that epoch.
	epochRedeemed epochStage = iota
	// epochConfirmed follows the client's Finished, and closes the earlier epochs.
	epochConfirmed
	epochStageCount
)

// epochAnnouncement is the payload of membership.KindEpochStarted, in big-endian order.
type epochAnnouncement struct {
	Session ids.SessionID
	Epoch   ids.Epoch
	Stage   epochStage
}

// epochOwnership stops a session's earlier epochs when a later one starts, so that a session has at most one finished
// connection and one unfinished resume. The store gives each epoch to one relay, and each has its own keys (P4).
type epochOwnership struct {
	group    *shard.Group
	members  cascade.Membership
	registry epochRegistry
	ended    endedEpochs
}

func newEpochOwnership(group *shard.Group, members cascade.Membership) *epochOwnership {
	ownership := &epochOwnership{group: group, members: members}
	ownership.registry.records = map[ids.SessionID]epochRecord{}
	members.HandleMessages(membership.KindEpochStarted, ownership.handleAnnouncement)
	members.HandleMessages(membership.KindEpochReport, ownership.handleReport)
	return ownership
}

func (o *epochOwnership) sendAnnouncement(announcement epochAnnouncement, relays ...ids.RelayID) {
	payload, _ := binary.Append(nil, binary.BigEndian, announcement) // The type has a fixed size.
	for _, relay := range relays {
		o.members.SendMessage(relay, membership.KindEpochStarted, payload)
	}
}

func (o *epochOwnership) handleAnnouncement(payload []byte) {
	var announcement epochAnnouncement
	if _, err := binary.Decode(payload, binary.BigEndian, &announcement); err == nil {
		o.stopEarlierEpochs(announcement)
	}
}

// sendReport tells the session's registrar that this relay holds the epoch.
func (o *epochOwnership) sendReport(announcement epochAnnouncement) {
	if registrar, ok := o.members.GetSnapshot().FindSuccessorRelay(shard.RegistrarPosition(announcement.Session)); ok {
		payload, _ := binary.Append(nil, binary.BigEndian, epochReport{announcement, o.group.RelayID})
		o.members.SendMessage(registrar, membership.KindEpochReport, payload)
	}
}

func (o *epochOwnership) handleReport(payload []byte) {
	var report epochReport
	_, err := binary.Decode(payload, binary.BigEndian, &report)
	if err == nil && report.Announcement.Stage < epochStageCount {
		o.stopEarlierEpochs(report.Announcement)
		o.registry.addReport(report, o.sendAnnouncement)
	}
}

func (o *epochOwnership) stopEarlierEpochs(announcement epochAnnouncement) {
	o.group.VisitEpochs(announcement.Session, func(now time.Time, session *shard.Session) {
		earlier, isNative := session.Peer().(*connection)
		switch {
		case !isNative || session.Epoch >= announcement.Epoch:
		case announcement.Stage == epochConfirmed || earlier.handshake.isUnfinishedResume():
			session.CloseSilently(now, sessionlog.EndMoved)
		default:
			earlier.session.state = sessionSuperseded
		}
	})
}
