package consensus

import (
	"context"
	"time"
)

// PauseLoop stops the Raft loop and its ticks, as SIGSTOP would.
func (g *Group) PauseLoop(duration time.Duration) {
	if v := g.voter.Load(); v != nil {
		v.inbox.post(func() error {
			time.Sleep(duration)
			return nil
		})
	}
}

// Propose is the blocking form of Submit. After the end of ctx, the command may still be applied.
func (g *Group) Propose(ctx context.Context, command []byte) (any, error) {
	var result any
	done := make(chan error, 1)
	g.Submit(command, func(value any, err error) {
		result = value
		done <- err
	})
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// GetCommonVersion returns the highest version of commands that all voters apply. A voter below it cannot join any more.
func (g *Group) GetCommonVersion() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.commonVersion
}
