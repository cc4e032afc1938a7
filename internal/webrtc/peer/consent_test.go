package peer

import (
	"testing"
	"time"
)

func enableConsentChecks(relay, _ *Config) { relay.ChecksConsent = true }

// measureMediaDuration returns for how long, of the next 20 s, the relay sends media while isDropped applies.
func (n *testNetwork) measureMediaDuration(isDropped func(*testPacket) bool) time.Duration {
	packetCount := 0
	n.shouldDrop = func(packet *testPacket) bool {
		if packet.isFromRelay && packet.isMedia() {
			packetCount++
		}
		return isDropped(packet)
	}
	n.runFor(20 * time.Second)
	n.shouldDrop = nil
	return (time.Duration(packetCount) * 20 * time.Millisecond).Round(time.Second)
}

func TestConsentChecksPauseMediaOnlyForAbsentRemote(t *testing.T) {
	runNetwork(t, enableConsentChecks, func(t *testing.T, n *testNetwork) {
		n.requireMedia(time.Second)
		if duration := n.measureMediaDuration(func(packet *testPacket) bool {
			return !packet.isFromRelay && (!IsSTUN(packet.data) || ParseCheck(packet.data) != nil)
		}); duration != 20*time.Second {
			t.Errorf("a remote that only answers checks got media for %v, expected 20s", duration)
		}
		n.requireMedia(time.Second)
		if duration := n.measureMediaDuration(func(*testPacket) bool { return true }); duration != 5*time.Second {
			t.Errorf("an absent remote got media for %v, expected 5s", duration)
		}
		n.requireMedia(time.Second)
	})
}

func TestRemoteThatAnswersNoChecksKeepsLongTimeout(t *testing.T) {
	runNetwork(t, enableConsentChecks, func(t *testing.T, n *testNetwork) {
		n.shouldDrop = func(packet *testPacket) bool { return packet.isFromRelay && ParseCheck(packet.data) != nil }
		n.requireMedia(time.Second)
		if duration := n.measureMediaDuration(func(*testPacket) bool { return true }); duration != mediaSilenceTimeout {
			t.Errorf("the remote got media for %v, expected %v", duration, mediaSilenceTimeout)
		}
	})
}
