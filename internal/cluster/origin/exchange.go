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
	// ExchangePath is the node RPC that passes a CueList to a relay's hosts, and returns an ExchangeResponse.
	ExchangePath = "/v1/origin/exchange"
	// exchangeTimeout is about the time in which gossip removes a dead relay.
	exchangeTimeout = 2 * time.Second
	exchangeQuorum  = directoryReplicaCount/2 + 1
)

// CueList holds some cues of a show.
type CueList struct {
	Show string    `json:"show"`
	Cues []cue.Cue `json:"cues"`
	// IsStored means that the show log has Cues. A sender of 0.2.0 instead relies on the receiver to keep them.
	IsStored bool `json:"is_stored"`
}

// ExchangeResponse is one relay's directory entry of a show.
type ExchangeResponse struct {
	Record Announcement `json:"record"`
}

// DirectoryClient calls the directory of its region, from a relay or a gateway.
type DirectoryClient struct {
	Members   membership.Region
	RPCClient *rpc.Client
}

// SendCues passes list to the show's origin if that is in this region.
func (c DirectoryClient) SendCues(ctx context.Context, list CueList) error {
	record, err := c.FetchRecord(ctx, list.Show)
	if err != nil {
		return err
	}
	member := c.Members.GetSnapshot().FindMember(record.Origin.Relay)
	if member == nil || member.Region != record.Origin.Region || !record.IsLive(time.Now()) {
		return nil
	}
	_, err = c.callRelay(ctx, member, list)
	return err
}

// FetchRecord merges the records of a quorum of the replicas, or else of all that answer.
func (c DirectoryClient) FetchRecord(ctx context.Context, show string) (record CachedRecord, err error) {
	type result struct {
		response ExchangeResponse
		err      error
	}
	replicas := listReplicas(c.Members, show)
	results := make(chan result, len(replicas))
	for _, replica := range replicas {
		go func() {
			response, err := c.callRelay(ctx, replica, CueList{Show: show})
			results <- result{response, err}
		}()
	}
	failure := fmt.Errorf("none of the %d directory relays of show %q answered", len(replicas), show)
	answerCount := 0
	for index := 0; index < len(replicas) && answerCount < exchangeQuorum; index++ {
		next := <-results
		if next.err != nil {
			failure = errors.Join(failure, next.err)
			continue
		}
		answerCount++
		record.MergeAnnouncement(time.Now(), next.response.Record)
	}
	if answerCount == 0 {
		return record, failure
	}
	return record, nil
}

func (c DirectoryClient) callRelay(
	ctx context.Context, relay *membership.Member, list CueList,
) (ExchangeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	return rpc.Call[CueList, ExchangeResponse](ctx, c.RPCClient, relay.NodeAddress, ExchangePath, list)
}
