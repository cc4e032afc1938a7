package origin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media/cue"
)

// transferRegion is the membership and the RPC transport of a gateway's CueTransfer.
type transferRegion struct {
	membership.Region
	snapshot  *membership.Snapshot
	callError error
	mutex     sync.Mutex
	calls     []string
}

func (r *transferRegion) GetSelf() membership.Member {
	return membership.Member{ID: 100, Role: membership.RoleGateway, ReadsBundles: true}
}

func (r *transferRegion) GetSnapshot() *membership.Snapshot { return r.snapshot }

func (r *transferRegion) RoundTrip(request *http.Request) (*http.Response, error) {
	var list CueList
	if err := errors.Join(json.NewDecoder(request.Body).Decode(&list), r.callError); err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.calls = append(r.calls, fmt.Sprintf("%s %s %d", request.URL.Host, list.Show, len(list.Cues)))
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

// setMembers takes addresses that start with "gateway", with "old" for a relay of version 0.2.0, or with "new".
func (r *transferRegion) setMembers(addresses ...string) {
	members := []membership.Member{r.GetSelf()}
	for index, address := range addresses {
		member := membership.Member{
			ID: ids.RelayID(index + 1), Name: address, NodeAddress: address, Role: membership.RoleRelay,
			ReadsBundles: !strings.HasPrefix(address, "old"), MediaAddresses: make([]netip.AddrPort, 1),
		}
		if strings.HasPrefix(address, "gateway") {
			member.Role = membership.RoleGateway
		}
		members = append(members, member)
	}
	r.snapshot = membership.NewSnapshot(members, 0)
}

// prepareCueTransfer also returns a function that runs one transfer, and checks each call's address, show and cue count.
func prepareCueTransfer(t *testing.T, logged map[string][]cue.Cue) (*transferRegion, *CueTransfer, func(expected ...string)) {
	region := &transferRegion{}
	transfer := NewCueTransfer(DirectoryClient{Members: region, RPCClient: rpc.NewClientWithTransport(region)},
		func(context.Context) map[string][]cue.Cue { return logged })
	return region, transfer, func(expected ...string) {
		t.Helper()
		region.calls = nil
		transfer.TransferCues(t.Context())
		if slices.Sort(region.calls); !slices.Equal(region.calls, expected) {
			t.Errorf("calls = %q, expected %q", region.calls, expected)
		}
	}
}

func TestTwoGatewaysSendTheLoggedCuesToRelaysOfVersion020(t *testing.T) {
	region, _, requireCalls := prepareCueTransfer(t, map[string][]cue.Cue{"demo": {{ID: "earlier"}}})
	region.setMembers("new-1", "new-2")
	requireCalls()
	region.setMembers("old-1", "new-2", "old-3", "gateway-1")
	requireCalls("old-1 demo 1", "old-3 demo 1")
	region.setMembers("old-1", "gateway-1", "gateway-2")
	requireCalls()
}

func TestLookupAtOnlyOldRelaysCausesOneLaterImportRequest(t *testing.T) {
	region, transfer, requireCalls := prepareCueTransfer(t, nil)
	directory := transfer.directory
	directory.RecordLookup = transfer.RecordLookup
	region.setMembers("old-1", "old-2")
	if _, err := directory.FetchRecord(t.Context(), "demo"); err != nil {
		t.Fatal(err)
	}
	requireCalls()
	region.setMembers("new-1", "old-2")
	transfer.RecordLookup("other")
	region.callError = errors.New("connection refused")
	requireCalls()
	region.callError = nil
	requireCalls("new-1 demo 0")
	requireCalls()
}
