package publisher

import (
	"context"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// After a failed poll for cues, the next goes to another gateway, at once until all have failed.
const cueRetryDelay = time.Second

// pollCues passes the session's cues to Options.OnCue until ctx ends. Each signal of pathChanges repeats the request,
// whose connection may have died with the previous address.
func (p *Publisher) pollCues(ctx context.Context, session *signaling.Session, pathChanges <-chan struct{}) {
	sessionURLs := listSessionURLs(session, p.options.listURLs())
	for urlIndex, nextIndex := 0, 0; ctx.Err() == nil; {
		requestCtx, cancel := context.WithCancel(ctx)
		var watcher sync.WaitGroup
		watcher.Go(func() {
			select {
			case <-pathChanges:
				cancel()
			case <-requestCtx.Done():
			}
		})
		list, err := session.WaitForCues(requestCtx, sessionURLs[urlIndex], nextIndex)
		if err == nil {
			nextIndex = list.NextIndex
			if p.fireCues(list); p.options.OnCueList != nil {
				p.options.OnCueList(list)
			}
		} else if requestCtx.Err() == nil {
			if urlIndex = (urlIndex + 1) % len(sessionURLs); urlIndex == 0 {
				select {
				case <-requestCtx.Done():
				case <-time.After(cueRetryDelay):
				}
			}
		}
		cancel()
		watcher.Wait()
	}
}

// fireCues skips the cues that an earlier session has had.
func (p *Publisher) fireCues(list signaling.CueList) {
	for _, message := range list.Cues {
		if p.options.OnCue != nil && !p.knownCueIDs[message.ID] {
			p.knownCueIDs[message.ID] = true
			p.options.OnCue(message, time.UnixMilli(list.TimeMillis))
		}
	}
}
