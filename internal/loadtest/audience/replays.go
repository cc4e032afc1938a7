package audience

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	sdk "github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// recoveryWaitTime is how long a case waits for a new resume or restart before it uses an earlier one. A
// duplicate_request may then copy a join.
const recoveryWaitTime = time.Second

// waitForTraffic queues a case that needs a packet from a viewer's own recovery.
func (g *group) waitForTraffic(now time.Time, current *badCase) {
	inputs := &g.badInputs
	inputs.mutex.Lock()
	defer inputs.mutex.Unlock()
	inputs.waiting = append(inputs.waiting, current)
	g.worker.Schedule(now.Add(recoveryWaitTime), func(now time.Time) {
		if inputs.takeWaitingCase(func(other *badCase) bool { return other == current }) != nil {
			g.scheduleCase(current, now, (*group).replayEarlierTraffic)
		}
	})
}

func (b *badInputs) takeWaitingCase(matches func(*badCase) bool) *badCase {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := slices.IndexFunc(b.waiting, matches)
	if index < 0 {
		return nil
	}
	current := b.waiting[index]
	b.waiting = slices.Delete(b.waiting, index, index+1)
	return current
}

func (v *viewer) takeCaseOfKind(kind string) *badCase {
	if v.record.Region != 1 || !v.badInputs.kinds[kind] {
		return nil
	}
	return v.badInputs.takeWaitingCase(func(current *badCase) bool { return current.Kind == kind })
}

// offerApprovedRequest makes a request available to spent_ticket and duplicate_request.
func (v *viewer) offerApprovedRequest(now time.Time, approved *exchange) {
	if approved.kind == record.AttemptJoin || v.hasLeft {
		return
	}
	v.addSpentTicket(now, approved)
	if current := v.takeCaseOfKind(scenario.DuplicateRequest); current != nil {
		v.duplicateRequest(now, current, approved)
	}
}

func (g *group) replayEarlierTraffic(now time.Time, current *badCase) bool {
	if current.Kind == scenario.LateOldEpochMedia {
		return g.findViewer(current.random, func(v *viewer) bool { return v.deliverOldEpochPacket(now, current) }) != nil
	}
	owner := g.pickOwner(now, current.random)
	if owner != nil {
		owner.duplicateRequest(now, current, owner.findExchange(func(e *exchange) bool { return e.connection != 0 }))
	}
	return owner != nil
}

// duplicateRequest sends every second copy from the viewer's address, as a network would, and the
// others from a new address.
func (v *viewer) duplicateRequest(now time.Time, current *badCase, approved *exchange) {
	v.beginCase(now, current, v.record.ID, approved.ticket)
	deliveryTime, request := now.Add(current.DelayMs.DrawMilliseconds(current.random)), approved.request
	if current.number%2 == 0 && !request.Path.TCP {
		v.device.InjectPacket(now, deliveryTime, link.Uplink, request.Path, request.Data)
		return
	}
	v.worker.Schedule(deliveryTime, func(now time.Time) {
		current.result.Requests = make([]record.BadRequest, 1)
		v.sendBadRequest(now, current, &current.result.Requests[0], approved.kind, request.Path.Remote, request.Data)
	})
}

func (v *viewer) retainLostPackets() {
	if v.badInputs.kinds[scenario.LateOldEpochMedia] {
		v.lostPackets = map[*record.Flow]udpio.Datagram{}
	}
}

// findOldEpochPacket returns a packet of an earlier epoch of the present session that the viewer never
// received, so that no replay window can reject it.
func (v *viewer) findOldEpochPacket() (udpio.Datagram, *record.KeyLog) {
	if v.record.Region != 1 || v.relay == nil || len(v.log.Keys) < 2 {
		return udpio.Datagram{}, nil
	}
	latest := &v.log.Keys[len(v.log.Keys)-1]
	for _, flow := range slices.Backward(v.log.Flows) {
		if packet, isRetained := v.lostPackets[flow]; isRetained && flow.KeyIndex != record.UnknownKey {
			if key := &v.log.Keys[flow.KeyIndex]; key.Session == latest.Session && key.Epoch < latest.Epoch {
				return packet, key
			}
		}
	}
	return udpio.Datagram{}, nil
}

// offerOldEpochPacket runs a waiting late_old_epoch_media case after a resume.
func (v *viewer) offerOldEpochPacket(now time.Time) {
	if _, key := v.findOldEpochPacket(); key == nil {
		return
	}
	if current := v.takeCaseOfKind(scenario.LateOldEpochMedia); current != nil {
		v.worker.Schedule(now.Add(current.DelayMs.DrawMilliseconds(current.random)), func(now time.Time) {
			if !v.isPresent() || !v.deliverOldEpochPacket(now, current) {
				v.scheduleCase(current, now, (*group).replayEarlierTraffic)
			}
		})
	}
}

func (v *viewer) deliverOldEpochPacket(now time.Time, current *badCase) bool {
	packet, key := v.findOldEpochPacket()
	if key == nil || now.Before(v.churn.busyUntil) {
		return false
	}
	v.beginCase(now, current, v.record.ID, sdk.Ticket{Session: key.Session, Epoch: key.Epoch})
	v.device.InjectPacket(now, now, link.Downlink, udpio.Path{Remote: packet.Path.Remote, Link: v.attachment.index}, packet.Data)
	return true
}
