package membership

import (
	"time"

	"github.com/hashicorp/memberlist"
)

// memberlist accepts a new address for a name only after it has declared the old process dead, which takes 5 s and
// more. Until then the List itself uses the new address, once the old one has not answered a ping.

// relocationTimeout is how long a relocated member remains after the old process's death, unless memberlist adopts it.
const relocationTimeout = 3 * time.Second

// checkAddress handles a description that has another gossip address than the known member of that name.
func (l *List) checkAddress(described peer) {
	member := &described.member
	known := l.GetSnapshot().FindMember(member.ID)
	if known == nil || !known.GossipAddress.IsValid() {
		return
	}
	switch {
	case known.GossipAddress == member.GossipAddress:
		if known.Instance == member.Instance {
			l.replacePeer(described, func(current peer) bool { return current.isRelocated })
		}
	case member.ID == l.selfID:
		l.greetMembersOnce.Do(func() { time.AfterFunc(gossipInterval, l.greetMembers) })
	default:
		if _, isInProgress := l.relocations.LoadOrStore(member.ID, struct{}{}); !isInProgress {
			go l.relocateMember(known, described)
		}
	}
}

// greetMembers makes all members fetch this process's description, which memberlist does not pass on.
func (l *List) greetMembers() {
	for _, member := range l.GetMembers() {
		l.SendMessage(member.ID, kindGreeting, []byte(l.GetSelf().GossipAddress.String()))
	}
}

func (l *List) relocateMember(known *Member, described peer) {
	defer l.relocations.Delete(known.ID)
	<-l.started
	// The second ping rejects the description of the old process, which other nodes still spread.
	if !l.pingAddress(known) && l.pingAddress(&described.member) {
		l.replacePeer(described, func(current peer) bool { return current.member.Instance == known.Instance })
	}
}

func (l *List) replacePeer(described peer, shouldReplace func(current peer) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if current, isKnown := l.peers[described.member.ID]; isKnown && shouldReplace(current) {
		described.isRelocated = true
		l.peers[described.member.ID] = described
		l.publishTopology()
	}
}

// awaitAdoption follows the death of the old process of a relocated member.
func (l *List) awaitAdoption(member Member) {
	l.startExchange(member.GossipAddress)
	time.AfterFunc(relocationTimeout, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if current := l.peers[member.ID]; current.isRelocated && current.member.Instance == member.Instance {
			l.removePeer(member.ID)
		}
	})
}

func makePeer(member Member, node *memberlist.Node) peer {
	return peer{member: member, node: new(*node)} // memberlist modifies node later.
}
