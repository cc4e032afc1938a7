package membership

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"strings"
	"time"

	"github.com/hashicorp/memberlist"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/support/netdelay"
)

// delegate receives memberlist's callbacks.
type delegate struct{ *List }

func (d delegate) NodeMeta(int) []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.metadata
}

func (d delegate) NotifyMsg(data []byte) { d.dispatchMessage(data) }

func (delegate) GetBroadcasts(int, int) [][]byte { return nil }

func (d delegate) LocalState(bool) []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.loads.encodeAll()
}

func (d delegate) MergeRemoteState(state []byte, _ bool) { d.mergeLoads(state) }

func (d delegate) NotifyJoin(node *memberlist.Node) { d.NotifyUpdate(node) }

func (d delegate) NotifyUpdate(node *memberlist.Node) {
	member, err := d.decodeMember(node)
	if member.ID == d.selfID {
		return
	}
	if err != nil {
		d.logger.Warn("ignored a malformed node description", "member", node.Name, "error", err)
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.peers[member.ID] = makePeer(member, node)
	d.pruneDepartures(member.Name)
	d.loads.AddMember(member.ID)
	d.publishTopology()
}

// decodeMember does not parse a known description again. Each state exchange has those of all members.
func (l *List) decodeMember(node *memberlist.Node) (member Member, err error) {
	id := ids.DeriveRelayID(node.Name)
	l.mutex.Lock()
	known, isKnown := l.peers[id]
	l.mutex.Unlock()
	if isKnown && bytes.Equal(known.node.Meta, node.Meta) {
		member = known.member
	} else {
		err = json.Unmarshal(node.Meta, &member)
	}
	member.Name, member.ID, member.GossipAddress = node.Name, id, getGossipAddress(node)
	return member, err
}

func (d delegate) NotifyLeave(node *memberlist.Node) {
	id := ids.DeriveRelayID(node.Name)
	if id == d.selfID {
		return
	}
	d.logger.Info("member left or failed", "member", node.Name)
	d.counters.departures.Add(1)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch current, delay := d.peers[id], d.echoes.meter.Extend(time.Now(), 0, netdelay.ConnectionRoundTrips); {
	case current.isRelocated:
		d.awaitAdoption(current.member)
	case delay > 0 && current.node != nil && !current.hasStopped:
		d.deferRemoval(current, delay)
	default:
		d.removePeer(id)
	}
}

// deferRemoval gives a member delay to refute its death. memberlist's timeouts ignore the network's delay, and each removal and
// return moves feeds and route links.
func (l *List) deferRemoval(failed peer, delay time.Duration) {
	time.AfterFunc(delay, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.peers[failed.member.ID].node == failed.node {
			l.removePeer(failed.member.ID)
		}
	})
}

// removePeer requires mutex.
func (l *List) removePeer(id ids.RelayID) {
	l.recordDeparture(l.peers[id].member, l.peers[id].hasStopped)
	delete(l.peers, id)
	l.loads.RemoveMember(id)
	l.publishTopology()
}

// logWriter passes memberlist's log lines to slog.
type logWriter struct{ logger *slog.Logger }

func (w logWriter) Write(line []byte) (int, error) {
	severity, message, _ := strings.Cut(strings.TrimSpace(string(line)), " ")
	level := slog.LevelWarn
	// A connection that closes without data has no label. It is a probe, such as that of doctor or a load balancer.
	if severity == "[DEBUG]" || severity == "[INFO]" || strings.Contains(message, `stream with unacceptable label ""`) {
		level = slog.LevelDebug
	}
	if strings.Contains(message, "unacceptable label \"lr") && !strings.Contains(message, "unacceptable label \""+gossipLabel) {
		message = "refused a node of an incompatible release: stop all nodes before starting those of a new one (" + message + ")"
	}
	w.logger.Log(context.Background(), level, message)
	return len(line), nil
}
