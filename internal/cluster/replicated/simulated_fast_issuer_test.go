package replicated_test

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
)

const issuerOffset = 5 * time.Minute

func issueFastToken() auth.Identity {
	return auth.Identity{SubjectHash: auth.HashClaim("user"), IssuedAt: time.Now().Add(issuerOffset).Unix()}
}

// revokeFastSubject revokes the subject of issueFastToken, without showing a token to any node.
func (n *node) revokeFastSubject() {
	p := n.process.Load()
	entry := revocation.NewEntry(
		revocation.KindSubject, auth.HashClaim("user"), p.revocations.RegionTime(), revocation.DefaultLifetime)
	requireNoError(n.t, p.revocations.Revoke(p.ctx, entry))
}

func (n *node) requireRevoked(identity auth.Identity, expected bool) {
	n.t.Helper()
	if isRevoked := n.process.Load().revocations.IsRevoked(identity); isRevoked != expected {
		n.t.Fatalf("%s has revoked = %t, expected %t", n.address, isRevoked, expected)
	}
}

func TestSecondRevocationCoversAFastIssuersToken(t *testing.T) {
	runFaultCases(t, map[string]bool{"playing": true, "unused": false}, func(_ *testing.T, d *deployment, isPlaying bool) {
		relay, confirmer := d.regions[0].members[3], d.regions[1].members[3]
		relay.requireRevoked(issueFastToken(), false)
		confirmer.revokeFastSubject()
		for range 2 { // The relay forgets the issuer's clock.
			time.Sleep(time.Minute)
			relay.requireRevoked(auth.Identity{}, false)
		}
		token := issueFastToken()
		if isPlaying {
			relay.requireRevoked(token, false)
		}
		time.Sleep(time.Second)
		confirmer.revokeFastSubject()
		time.Sleep(2 * time.Second)
		relay.requireRevoked(token, true)
		relay.requireRevoked(issueFastToken(), !isPlaying)
		time.Sleep(time.Minute)
		relay.requireRevoked(issueFastToken(), false)
	})
}

func TestRestartKeepsTheInstantOfARevocation(t *testing.T) {
	runFaultCases(t, map[string]time.Duration{"right clock": 0, "slow clock": -time.Hour, "fast clock": time.Hour},
		func(_ *testing.T, d *deployment, clockOffset time.Duration) {
			relay, token := d.regions[0].members[3], issueFastToken()
			relay.revokeFastSubject()
			stopNodes(d.listNodes()...)
			relay.wallClockOffset = clockOffset
			startNodes(d.listNodes()...)
			time.Sleep(5 * time.Second)
			relay.requireRevoked(token, true)
			time.Sleep(30 * time.Second)
			relay.requireRevoked(issueFastToken(), false)
		})
}

func TestRevocationFromADiskCoversAFastIssuersPlayingToken(t *testing.T) {
	runFaultCases(t, map[string]time.Duration{"right clock": 0, "slow clock": -time.Hour},
		func(_ *testing.T, d *deployment, clockOffset time.Duration) {
			relay, source := d.regions[0].members[3], d.regions[1]
			stopNodes(relay)
			relay.wallClockOffset = clockOffset
			startNodes(relay)
			d.partitionNodes(source.listNodes(), d.regions[0].listNodes(), 40*time.Second)
			token := issueFastToken()
			relay.requireRevoked(token, false)
			source.members[3].revokeFastSubject()
			stopNodes(source.listNodes()...)
			startNodes(source.listNodes()...)
			time.Sleep(2 * time.Second)
			later := issueFastToken()
			time.Sleep(55 * time.Second)
			relay.requireRevoked(token, true)
			relay.requireRevoked(later, false)
		})
}

func TestRefusalBeyondAPartitionCoversNoAdmittedToken(t *testing.T) {
	cases := map[string]bool{"revocation before the partition": true, "revocation during the partition": false}
	runFaultCases(t, cases, func(_ *testing.T, d *deployment, isRevokedFirst bool) {
		admitter, refuser := d.regions[0].members[3], d.regions[1].members[3]
		if isRevokedFirst {
			refuser.revokeFastSubject()
		}
		d.partitionNodes(d.regions[0].listNodes(), d.regions[1].listNodes(), 20*time.Second)
		if !isRevokedFirst {
			refuser.revokeFastSubject()
		}
		time.Sleep(3 * time.Second)
		admitted, postdated := auth.Identity{SubjectHash: auth.HashClaim("user"), IssuedAt: time.Now().Unix()}, issueFastToken()
		admitter.requireRevoked(admitted, false)
		refuser.requireRevoked(postdated, true)
		for range 400 {
			admitter.requireRevoked(admitted, false)
			refuser.requireRevoked(admitted, false) // A show's record carries its host's token to other regions.
			time.Sleep(100 * time.Millisecond)
		}
		for _, region := range d.regions {
			region.members[2].requireRevoked(admitted, false)
			region.members[2].requireRevoked(postdated, true)
		}
	})
}
