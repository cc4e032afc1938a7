package replicated_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
)

var (
	seedCount = flag.Uint64("seeds", 4, "number of seeds of TestSimulation")
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestSimulation")
)

const (
	faultDuration = 90 * time.Second
	// recoveryTimeout exceeds the longest fault, and the timeouts of the calls that it has stalled.
	recoveryTimeout = 30 * time.Second
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// confirmation is a subject's revocation or a show's end, which region has confirmed.
type confirmation struct {
	region     *region
	revocation *revocation.Entry
}

// history holds what the backend was told.
type history struct {
	mutex         sync.Mutex
	confirmations []confirmation
}

func (h *history) addConfirmation(added confirmation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.confirmations = append(h.confirmations, added)
}

func (h *history) listConfirmations() []confirmation {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.confirmations)
}

// findViolation returns how the process's copy differs from what was confirmed.
func (p *process) findViolation(expected confirmation) error {
	actual, _ := p.revocations.FindEntry(expected.revocation.Key())
	if actual.RevokedAt != expected.revocation.RevokedAt || actual.Expiry != expected.revocation.Expiry {
		return fmt.Errorf("%s has revoked_at = %d and expiry = %d, expected %d and %d",
			p.address, actual.RevokedAt, actual.Expiry, expected.revocation.RevokedAt, expected.revocation.Expiry)
	}
	return nil
}

// revokeSubject revokes the tokens of a subject that plays on all members. It returns one of them.
func (p *process) revokeSubject(subject string) (auth.Identity, revocation.Entry, error) {
	identity := auth.Identity{SubjectHash: auth.HashClaim(subject), IssuedAt: time.Now().Unix()}
	for _, n := range p.listNodes() {
		if member := n.process.Load(); member != nil && !n.isStore {
			member.revocations.IsRevoked(identity)
		}
	}
	entry := revocation.NewEntry(
		revocation.KindSubject, identity.SubjectHash, p.revocations.RegionTime(), revocation.DefaultLifetime)
	if entry.RevokedAt != identity.IssuedAt {
		p.t.Errorf("%s dates a revocation at %d, expected %d", p.address, entry.RevokedAt, identity.IssuedAt)
	}
	return identity, entry, p.revocations.Revoke(p.ctx, entry)
}

func (p *process) writeEntries(h *history, name string) {
	p.startTask(func() {
		p.waitWhilePaused(p.node)
		if _, entry, err := p.revokeSubject(name); err == nil && p.ctx.Err() == nil {
			h.addConfirmation(confirmation{region: p.region, revocation: &entry})
		}
	})
	p.startTask(func() {
		p.waitWhilePaused(p.node)
		now := p.revocations.RegionTime()
		if offset := time.Since(now); offset.Abs() >= time.Millisecond {
			p.t.Errorf("%s dates an end %v ago, expected now", p.address, offset)
		}
		entry := revocation.NewEntry(revocation.KindShow, auth.HashClaim(name), now, revocation.DefaultLifetime)
		if p.revocations.WriteToStores(p.ctx, entry) == nil {
			h.addConfirmation(confirmation{region: p.region, revocation: &entry})
		}
	})
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func (d *deployment) injectNetworkFault(random *rand.Rand) {
	nodes, duration := d.listNodes(), drawDuration(random, 10*time.Second)
	var side []*node
	switch random.IntN(4) {
	case 0:
		drawElement(random, nodes).pause(duration)
	case 1:
		side = []*node{drawElement(random, nodes)}
	case 2:
		side = drawElement(random, d.regions).listNodes()
	case 3:
		side = slices.DeleteFunc(slices.Clone(nodes), func(*node) bool { return random.IntN(3) > 0 })
	}
	d.partitionNodes(side, omitNodes(nodes, side...), duration)
	time.Sleep(drawDuration(random, 8*time.Second))
}

// damageDisk erases a stopped node's log, cuts it off, or flips one bit in it.
func (n *node) damageDisk(random *rand.Rand) {
	kind, position, bitIndex := random.IntN(4), random.Float64(), random.IntN(3)
	_, _ = random.Float64(), random.IntN(3) // Each seed's later faults depend on these draws.
	path := filepath.Join(n.directory, "revocations", "revocations.log")
	content, err := os.ReadFile(path)
	switch index := int(position * float64(len(content))); {
	case err != nil:
	case kind == 0:
		err = os.RemoveAll(filepath.Dir(path))
	case kind == 1:
		err = os.Truncate(path, int64(index))
	default:
		// A changed digit often leaves valid JSON.
		index += max(0, slices.IndexFunc(content[index:], func(c byte) bool { return '0' <= c && c <= '9' }))
		content[index] ^= 1 << bitIndex
		err = os.WriteFile(path, content, 0o600)
	}
	if err != nil {
		n.t.Error(err)
	}
}

// injectRestart restarts some nodes of r, and may damage the disk of one. It then waits for the stores, as an
// operator would, and checks that each has all that the region had confirmed.
func (r *region) injectRestart(random *rand.Rand, h *history) {
	nodes := []*node{drawElement(random, r.listNodes())}
	if random.IntN(4) == 0 {
		nodes = drawElement(random, [][]*node{r.stores, r.members[:peerCount], r.listNodes()})
	}
	stopNodes(nodes...)
	if random.IntN(4) > 0 {
		drawElement(random, nodes).damageDisk(random)
	}
	time.Sleep(drawDuration(random, 4*time.Second))
	confirmations := h.listConfirmations()
	startNodes(nodes...)
	for _, n := range nodes {
		p := n.process.Load()
		if p == nil || !n.isStore {
			continue
		}
		for deadline := time.Now().Add(faultDuration + recoveryTimeout); time.Now().Before(deadline) &&
			!p.revocations.IsSynchronized(); {
			time.Sleep(10 * time.Millisecond)
		}
		for _, expected := range confirmations {
			if err := p.findViolation(expected); err != nil && expected.region == r {
				n.t.Errorf("after a restart: %v", err)
			}
		}
	}
	time.Sleep(drawDuration(random, 5*time.Second))
}

func runSimulation(t *testing.T, seed uint64) {
	d := startDeployment(t, seed, "eu", "us")
	setLongDelayShare := func(share float64) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.longDelayShare = share
	}
	setLongDelayShare(0.02)
	var h history
	var loops sync.WaitGroup
	var loopCount uint64
	startLoop := func(runStep func(*rand.Rand)) {
		loopCount++
		random := rand.New(rand.NewPCG(seed, loopCount))
		loops.Go(func() {
			for endTime := time.Now().Add(faultDuration); time.Now().Before(endTime); {
				runStep(random)
			}
		})
	}
	startLoop(d.injectNetworkFault)
	for _, r := range d.regions {
		startLoop(func(random *rand.Rand) { r.injectRestart(random, &h) })
		startLoop(func(random *rand.Rand) {
			if p := drawElement(random, r.members).process.Load(); p != nil {
				p.writeEntries(&h, fmt.Sprint("name-", random.Uint64()))
			}
			time.Sleep(drawDuration(random, 3*time.Second))
		})
	}
	loops.Wait()
	setLongDelayShare(0)
	time.Sleep(recoveryTimeout)
	confirmations := h.listConfirmations()
	if len(confirmations) < 30 {
		t.Errorf("%d entries were confirmed, expected at least 30", len(confirmations))
	}
	for _, n := range d.listNodes() {
		p := n.process.Load()
		if p == nil || !n.isStore && !p.revocations.IsCurrent() {
			t.Fatalf("%s has not recovered", n.address)
		}
		for _, expected := range confirmations {
			if err := p.findViolation(expected); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// TestSimulation checks that no fault loses or changes a confirmed entry, or moves the time that it covers. A seed
// fixes the faults and requests, but not the order of goroutines.
func TestSimulation(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runSimulation(t, seed) })
		})
	}
}
