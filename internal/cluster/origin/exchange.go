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
	// PeerRegions maps each other region to the node RPC addresses of a few of its relays.
	PeerRegions map[string][]string
	// StoreAddresses are the node RPC addresses of the region's stores.
	StoreAddresses []string
	// IsCutOff is that of isolation.ContactMonitor. HandleLookup and FetchShowState require it.
	IsCutOff func() bool
	// RecordLookup is that of CueTransfer. It may be nil.
	RecordLookup func(show string)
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
	answerCount, failure := c.mergeRecords(ctx, &record, show, listReplicas(c.Members, show), exchangeQuorum)
	if answerCount == 0 {
		return record, failure
	}
	return record, nil
}

// mergeRecords calls replicas, and merges at most maxAnswerCount answers into record. failure is never nil.
func (c DirectoryClient) mergeRecords(
	ctx context.Context, record *CachedRecord, show string, replicas []*membership.Member, maxAnswerCount int,
) (answerCount int, failure error) {
	if c.RecordLookup != nil {
		c.RecordLookup(show)
	}
	type result struct {
		response ExchangeResponse
		err      error
	}
	results := make(chan result, len(replicas))
	for _, replica := range replicas {
		go func() {
			response, err := c.callRelay(ctx, replica, CueList{Show: show})
			results <- result{response, err}
		}()
	}
	failure = fmt.Errorf("too few of the %d directory relays of show %q answered", len(replicas), show)
	for index := 0; index < len(replicas) && answerCount < maxAnswerCount; index++ {
		next := <-results
		if next.err != nil {
			failure = errors.Join(failure, next.err)
			continue
		}
		answerCount++
		record.MergeAnnouncement(time.Now(), next.response.Record)
	}
	return answerCount, failure
}

func (c DirectoryClient) callRelay(
	ctx context.Context, relay *membership.Member, list CueList,
) (ExchangeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	return rpc.Call[CueList, ExchangeResponse](ctx, c.RPCClient, relay.NodeAddress, ExchangePath, list)
}
