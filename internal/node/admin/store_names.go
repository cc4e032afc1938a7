package admin

import (
	"context"
	"time"
)

const storeNameRetryInterval = 2 * time.Second

// LearnStoreName asks the store at address until it answers, so that it has a name when it is down later.
func (r *Region) LearnStoreName(ctx context.Context, address string) {
	for ticks := time.Tick(storeNameRetryInterval); ; {
		callContext, cancel := context.WithTimeout(ctx, nodeTimeout)
		status, err := FetchNodeStatus(callContext, r.RPCClient, address)
		cancel()
		if err == nil {
			r.storeNames.Store(address, status.Name)
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func (r *Region) findStoreName(address string) string {
	if name, isKnown := r.storeNames.Load(address); isKnown {
		return name.(string)
	}
	return "store@" + address
}
