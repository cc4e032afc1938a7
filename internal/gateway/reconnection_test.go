package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

func TestTokenCountsAsReplacedUnlessALookupDeniesIt(t *testing.T) {
	for name, test := range map[string]struct {
		timeoutCount         int
		isReplaced, expected bool
	}{
		"first lookup denies":    {0, false, false},
		"first lookup confirms":  {0, true, true},
		"second lookup denies":   {1, false, false},
		"second lookup confirms": {1, true, true},
		"both lookups time out":  {2, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g, lookupCount, startTime := &gateway{}, 0, time.Now()
				g.IsTokenReplaced = func(ctx context.Context, _ string, _ auth.Identity) (isReplaced, hasAnswer bool) {
					if lookupCount++; lookupCount > test.timeoutCount {
						return test.isReplaced, true
					}
					<-ctx.Done()
					return false, false
				}
				if actual := g.hasReplacedToken(t.Context(), &signaling.CreateSessionRequest{}); actual != test.expected {
					t.Errorf("hasReplacedToken = %t, expected %t", actual, test.expected)
				}
				if elapsed := time.Since(startTime); elapsed > tokenLookupTimeout {
					t.Errorf("the lookups took %s, expected at most %s", elapsed, tokenLookupTimeout)
				}
			})
		})
	}
}
