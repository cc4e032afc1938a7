package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/replicated/replicatedtest"
	"github.com/liverelay/liverelay/internal/cluster/showlog"
	"github.com/liverelay/liverelay/internal/store/storetest"
)

// emptyMembership is a region without relays.
type emptyMembership struct{ membership.Region }

func (emptyMembership) GetSelf() membership.Member        { return membership.Member{} }
func (emptyMembership) GetSnapshot() *membership.Snapshot { return membership.NewSnapshot(nil, 0) }

func TestCueIsStoredAlthoughTheCallerHasDisconnected(t *testing.T) {
	region := &Region{GetTime: time.Now, Directory: origin.DirectoryClient{Members: emptyMembership{}}}
	for _, node := range replicatedtest.NewNodes(t, authtest.New(t).Keyring, 4) {
		var err error
		if region.ShowLog, err = showlog.Open(node.Options); err != nil {
			t.Fatal(err)
		}
		node.Start(t, region.ShowLog)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	storetest.WaitUntil(t, "a stored cue", func() bool {
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader(`{"id":"sale"}`))
		request.SetPathValue("show", "shop")
		_, err := region.createCue(request)
		return err == nil
	})
	if cues := region.ShowLog.FetchCues(t.Context(), "shop"); len(cues) != 1 {
		t.Errorf("the stores have the cues %v, expected one", cues)
	}
}
