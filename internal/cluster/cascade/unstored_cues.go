package cascade

import (
	"context"
	"errors"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

// An import writes every cue to the stores again, so these intervals follow its success and its failure.
const (
	cueImportInterval      = time.Minute
	cueImportRetryInterval = 5 * time.Second
)

type cueImportKey struct{ show, holderAddress string }

func (m *Manager) copyCues(ctx context.Context, list origin.CueList) error {
	var copies errgroup.Group
	for index, accepted := range list.Cues {
		copies.Go(func() error {
			err := m.options.CopyCue(ctx, list.Show, accepted)
			if refusal, ok := errors.AsType[*rpc.Error](err); ok && refusal.Status == http.StatusConflict && index < len(list.Cues)-1 {
				return nil // Version 0.2.0 sends the earlier cues with each post, and may have shortened them.
			}
			return err
		})
	}
	return copies.Wait()
}

// startCueImport copies the cues of show from relays of version 0.2.0 to the show log.
func (m *Manager) startCueImport(show string) {
	if m.options.CopyCue == nil || m.options.RPCClient == nil {
		return
	}
	directory := m.makeDirectoryClient()
	for _, holder := range directory.ListCueHolders(show) {
		key := cueImportKey{show, holder.NodeAddress}
		if _, isRecent := m.recentCueImports.LoadOrStore(key, nil); isRecent {
			continue
		}
		m.mutex.Lock()
		m.startWorker(func(ctx context.Context) {
			interval := cueImportInterval
			list, err := directory.FetchUnstoredCues(ctx, holder, show)
			if err = errors.Join(err, m.copyCues(ctx, list)); err != nil {
				m.options.Logger.Warn("cannot copy the cues of a relay of version 0.2.0", "show", show, "error", err)
				interval = cueImportRetryInterval
			}
			time.AfterFunc(interval, func() { m.recentCueImports.Delete(key) })
		})
		m.mutex.Unlock()
	}
}
