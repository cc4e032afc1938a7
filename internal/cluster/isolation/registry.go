package isolation

import (
	"context"
	"maps"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/ids"
)

// A few connected relays register at the stores. A node that gossip has told of no relay, or of too few, can
// so tell relays that are dead from relays that it cannot reach.

const (
	registryPath     = "/v1/isolation/registry"
	registryInterval = 2 * time.Second
	registryTimeout  = time.Second
	// registrationLifetime survives one lost registration.
	registrationLifetime = 2*registryInterval + registryTimeout
)

// registration describes a relay. As a request it registers that relay, unless Name is empty.
type registration struct {
	Name          string         `json:"name"`
	NodeAddress   string         `json:"rpc"`
	GossipAddress netip.AddrPort `json:"gossip"`
}

// RegisterRegistry makes a store keep the registrations of its region.
func RegisterRegistry(mux *http.ServeMux) {
	var mutex sync.Mutex
	expiries := map[registration]time.Time{}
	rpc.Handle(mux, registryPath, func(_ context.Context, request registration) (relays []registration, _ error) {
		mutex.Lock()
		defer mutex.Unlock()
		now := time.Now()
		maps.DeleteFunc(expiries, func(relay registration, expiry time.Time) bool {
			return now.After(expiry) || relay.Name == request.Name
		})
		if request.Name != "" {
			expiries[request] = now.Add(registrationLifetime)
		}
		for relay := range expiries {
			relays = append(relays, relay)
		}
		return relays, nil
	})
}

// RegistryClient calls the stores of a region. Its zero value reaches none.
type RegistryClient struct {
	RPCClient      *rpc.Client
	StoreAddresses []string
}

// fetchRelays sends request to all stores, and returns the relays in the answers of a majority, or else in all answers.
func (c RegistryClient) fetchRelays(ctx context.Context, request registration) (relays []membership.Member) {
	type result struct {
		relays []registration
		err    error
	}
	results := make(chan result, len(c.StoreAddresses))
	for _, address := range c.StoreAddresses {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, registryTimeout)
			defer cancel()
			relays, err := rpc.Call[registration, []registration](ctx, c.RPCClient, address, registryPath, request)
			results <- result{relays, err}
		}()
	}
	answerCount := 0
	for index := 0; index < len(c.StoreAddresses) && 2*answerCount <= len(c.StoreAddresses); index++ {
		next := <-results
		if next.err == nil {
			answerCount++
		}
		for _, relay := range next.relays {
			relays = addMembers(relays, []membership.Member{{
				Name: relay.Name, ID: ids.DeriveRelayID(relay.Name), Role: membership.RoleRelay,
				NodeAddress: relay.NodeAddress, GossipAddress: relay.GossipAddress,
			}})
		}
	}
	return relays
}

// addMembers appends those of added whose ID is not among members.
func addMembers(members, added []membership.Member) []membership.Member {
	isKnown := make(map[ids.RelayID]bool, len(members))
	for index := range members {
		isKnown[members[index].ID] = true
	}
	for _, member := range added {
		if !isKnown[member.ID] {
			members = append(members, member)
		}
	}
	return members
}
