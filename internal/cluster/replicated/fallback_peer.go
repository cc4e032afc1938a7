package replicated

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/support/fileio"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

// A store learns the addresses of each region's relays from its peers. While all those peers fail, it uses another
// relay as a peer: the fallback peer.
const (
	// fallbackProbeCount limits the relays that a store calls in each repairInterval while a region is unreachable.
	fallbackProbeCount = 4
	// minRelayListSize keeps earlier addresses in a short list, because a peer's gossip may be incomplete.
	minRelayListSize = 32
)

// relayList holds the node RPC addresses of one region's relays, and keeps them in the file at path.
type relayList struct {
	path      string
	addresses []string
}

// loadRelayList treats a missing or damaged file as empty. The next answer of a peer replaces it.
func loadRelayList(directory, region string) *relayList {
	list := &relayList{path: filepath.Join(directory, "relays-"+url.PathEscape(region)+".v1.json")}
	if content, err := os.ReadFile(list.path); err != nil || json.Unmarshal(content, &list.addresses) != nil {
		list.addresses = nil
	}
	return list
}

func (r *relayList) updateAddresses(current []string) error {
	addresses := append(slices.Sorted(slices.Values(current)), omitAddresses(r.addresses, current)...)
	addresses = addresses[:min(len(addresses), max(len(current), minRelayListSize))]
	if slices.Equal(addresses, r.addresses) {
		return nil
	}
	r.addresses = addresses
	content, _ := json.Marshal(addresses) // Strings are always encodable.
	return fileio.WriteAtomically(r.path, content, 0o600)
}

func omitAddresses(addresses, omitted []string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(a string) bool { return slices.Contains(omitted, a) })
}

func (l *Log[K, E]) handleRelayList(context.Context, struct{}) ([]string, error) {
	return l.options.ListRelayAddresses(), nil
}

// fetchRelayList updates relays from the node at address, and reports whether that has answered.
func (l *Log[K, E]) fetchRelayList(ctx context.Context, address string, relays *relayList) (hasAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, memberCallTimeout)
	defer cancel()
	addresses, err := rpc.Call[struct{}, []string](ctx, l.options.RPCClient, address, l.makePath("relays"), struct{}{})
	if err != nil {
		return false
	}
	if err := relays.updateAddresses(addresses); err != nil {
		l.options.Logger.Warn("cannot save the addresses of a region's relays", "error", err)
	}
	return true
}

// maintainFallbackPeer exchanges entries with a fallback peer of region whenever the latest polls of all its
// configured peers have failed, until ctx ends.
func (l *Log[K, E]) maintainFallbackPeer(ctx context.Context, region string, peers *sourceTable) {
	configured, relays := l.options.PeerRegions[region], loadRelayList(l.options.Directory, region)
	probeRelay := func(address string) bool { return l.fetchRelayList(ctx, address, relays) }
	for ; ctx.Err() == nil; periodic.Sleep(ctx, repairInterval) {
		if working := peers.omitFailedSources(configured); len(working) > 0 {
			probeRelay(working[rand.IntN(len(working))])
			periodic.Sleep(ctx, pollDuration-repairInterval)
			continue
		}
		candidates := omitAddresses(relays.addresses, configured)
		rand.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
		index := slices.IndexFunc(candidates[:min(len(candidates), fallbackProbeCount)], probeRelay)
		// A relay stays a peer until it restarts, so the end of a partition must not select one.
		if index >= 0 && !slices.ContainsFunc(configured, probeRelay) {
			l.options.Logger.Warn("no peer of a region answers: using another relay",
				"region", region, "address", candidates[index])
			l.useFallbackPeer(ctx, candidates[index], relays, func() bool { return len(peers.omitFailedSources(configured)) == 0 })
		}
	}
}

// useFallbackPeer exchanges entries with the relay at address while isNeeded, and while it answers.
func (l *Log[K, E]) useFallbackPeer(ctx context.Context, address string, relays *relayList, isNeeded func() bool) {
	var exchange sync.WaitGroup
	defer exchange.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var fallback sourceTable
	exchange.Go(func() { l.exchangeWithPeer(ctx, address, &fallback, func(page[E], error) {}) })
	for ctx.Err() == nil && isNeeded() {
		// A poll also fails if its page is too large for the link. The next is smaller.
		if !l.fetchRelayList(ctx, address, relays) && fallback.countSources().failed > 0 {
			return
		}
		periodic.Sleep(ctx, pollDuration)
	}
}
