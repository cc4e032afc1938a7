package sessionlimit

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// The older device reconnects 2 s after the newer one has joined, and states no prior age.
func TestPlayerThatStatesNoAgeStaysTheOlderDevice(t *testing.T) {
	sessions := newTable(1)
	older := Session{ID: ids.SessionID{1}}
	newer := Session{ID: ids.SessionID{2}, Expiry: 20}
	var violation error
	for second := int64(0); second < 60 && violation == nil; second += 2 {
		if second == 22 {
			older = Session{ID: ids.SessionID{3}, Expiry: second}
		}
		if sessions.addReport(time.Unix(second, 0), older, start{}) != verdictAllowed {
			break
		}
		if second >= newer.Expiry && sessions.addReport(time.Unix(second, 0), newer, start{}) != verdictAllowed {
			violation = fmt.Errorf("the newer device is stopped at %d s", second)
		}
	}
	testtool.ExpectFailure(t, "a WHEP player that states no age counts as the newest device", violation)
}
