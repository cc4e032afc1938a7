package origin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/media/cue"
)

const (
	// ExchangePath is the node RPC that takes a CueList and returns an ExchangeResponse. Cues exceed a datagram, so
	// they do not travel with announcements.
	ExchangePath = "/v1/origin/exchange"
	// exchangeTimeout is about the time in which gossip removes a dead relay.
	exchangeTimeout = 2 * time.Second
	exchangeQuorum  = directoryReplicaCount/2 + 1
)

// CueList holds some cues of a show.
type CueList struct {
	Show string    `json:"show"`
	Cues []cue.Cue `json:"cues"`
}

// ExchangeResponse is one relay's directory entry of a show.
type ExchangeResponse struct {
	Record Announcement `json:"record"`
	Cues   []cue.Cue    `json:"cues"`
}

// Entry is what a region's directory holds of a show.
type Entry struct {
	Record CachedRecord
	Cues   []cue.Cue
}

// DirectoryClient calls the directory of its region, from a relay or a gateway.
type DirectoryClient struct {
	Members   membership.Region
	RPCClient *rpc.Client
}

// FetchEntry returns the record and the cues of show.
func (c DirectoryClient) FetchEntry(ctx context.Context, show string) (Entry, error) {
	return c.exchangeCues(ctx, CueList{Show: show})
}

// StoreCues stores list on the replicas, and then passes it to the show's origin if that is in this region.
func (c DirectoryClient) StoreCues(ctx context.Context, list CueList) error {
	entry, err := c.exchangeCues(ctx, list)
	if err != nil {
		return err
	}
	record := &entry.Record
	member := c.Members.GetSnapshot().FindMember(record.Origin.Relay)
	if member == nil || member.Region != record.Origin.Region || !record.IsLive(time.Now()) {
		return nil
	}
	_, err = c.callRelay(ctx, member, list)
	return err
}

// exchangeCues sends list to the replicas. It merges the answers of a quorum, or else of all that answer.
func (c DirectoryClient) exchangeCues(ctx context.Context, list CueList) (entry Entry, err error) {
	type result struct {
		response ExchangeResponse
		err      error
	}
	replicas := listReplicas(c.Members, list.Show)
	results := make(chan result, len(replicas))
	for _, replica := range replicas {
		go func() {
			response, err := c.callRelay(context.WithoutCancel(ctx), replica, list)
			results <- result{response, err}
		}()
	}
	failure := fmt.Errorf("none of the %d directory relays of show %q answered", len(replicas), list.Show)
	answerCount := 0
	for index := 0; index < len(replicas) && answerCount < exchangeQuorum; index++ {
		next := <-results
		if next.err != nil {
			failure = errors.Join(failure, next.err)
			continue
		}
		answerCount++
		entry.Record.MergeAnnouncement(time.Now(), next.response.Record)
		entry.Cues = cue.Merge(time.Now(), entry.Cues, next.response.Cues)
	}
	if answerCount == 0 {
		return entry, failure
	}
	return entry, nil
}

func (c DirectoryClient) callRelay(
	ctx context.Context, relay *membership.Member, list CueList,
) (ExchangeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	return rpc.Call[CueList, ExchangeResponse](ctx, c.RPCClient, relay.NodeAddress, ExchangePath, list)
}
