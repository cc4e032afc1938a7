package audience

import (
	"bytes"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/udpio"
	sdk "github.com/liverelay/liverelay/internal/viewer"
)

// requestWaitTime is how long a duplicate_request waits for a new resume or restart. It then copies the
// latest request of a playing viewer, which may be a join.
const requestWaitTime = time.Second

// waitForTraffic queues a case that needs a packet from a viewer's own recovery.
func (g *group) waitForTraffic(now time.Time, current *badCase) {
	inputs := &g.badInputs
	inputs.mutex.Lock()
	defer inputs.mutex.Unlock()
	inputs.waiting = append(inputs.waiting, current)
	if current.Kind != scenario.DuplicateRequest {
		return
	}
	g.worker.Schedule(now.Add(min(requestWaitTime, g.endTime.Sub(now)/2)), func(now time.Time) {
		if inputs.takeWaitingCase(func(other *badCase) bool { return other == current }) != nil {
			g.scheduleCase(current, now, (*group).duplicateEarlierRequest)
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
	if inputs := &v.badInputs; approved.kind == record.AttemptResume && v.record.Region == 1 && inputs.kinds[scenario.SpentTicket] {
		inputs.mutex.Lock()
		inputs.spentTickets = append(inputs.spentTickets, spentTicket{approved.ticket, v.getOffset(now), v.token, v.record.ID})
		inputs.mutex.Unlock()
	}
	if current := v.takeCaseOfKind(scenario.DuplicateRequest); current != nil {
		v.duplicateRequest(now, current, approved)
	}
}

func (g *group) duplicateEarlierRequest(now time.Time, current *badCase) bool {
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

// offerOldEpochPacket runs the waiting late_old_epoch_media cases after a resume. Each delivers a packet of
// an earlier epoch that the viewer never received, so that no replay window can reject it.
func (v *viewer) offerOldEpochPacket(resume *sdk.Event) {
	for _, flow := range slices.Backward(v.log.Flows) {
		packet, isRetained := v.lostPackets[flow]
		if !isRetained || flow.KeyIndex == record.UnknownKey {
			continue
		}
		if key := v.log.Keys[flow.KeyIndex]; key.Session == resume.Session && key.Epoch < resume.Epoch {
			for current := v.takeCaseOfKind(scenario.LateOldEpochMedia); current != nil; current = v.takeCaseOfKind(scenario.LateOldEpochMedia) {
				v.beginCase(resume.Time, current, v.record.ID, sdk.Ticket{Session: key.Session, Epoch: key.Epoch})
				data := bytes.Clone(packet.Data)
				v.schedule(resume.Time.Add(current.DelayMs.DrawMilliseconds(current.random)), func(now time.Time) {
					v.device.InjectPacket(now, now, link.Downlink, udpio.Path{Remote: packet.Path.Remote, Link: v.attachment.index}, data)
				})
			}
			return
		}
	}
}
