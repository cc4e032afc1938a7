package consensus

import "time"

// PauseLoop stops the Raft loop and its ticks, as SIGSTOP would.
func (g *Group) PauseLoop(duration time.Duration) {
	if v := g.voter.Load(); v != nil {
		v.inbox.post(func() error {
			time.Sleep(duration)
			return nil
		})
	}
}
