package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/relay/overload"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// Under a constant quota that lower renditions fit, a relay should settle on one level of service.
func TestKnownIssueRenditionsAlternateNearAQuota(t *testing.T) {
	t.Parallel()
	const duration, sampleInterval = time.Minute, 500 * time.Millisecond
	violation := findViolation(t, func(f *fleet) error {
		relays, usedCores := f.regions[0].servingRelays, f.measureUsedCores()
		for _, relay := range relays {
			f.scheduleLimit(&relay.cpu.quota, 0.8*usedCores, 0, duration)
		}
		var err error
		loweringCounts, wasLowered := make([]int, len(relays)), make([]bool, len(relays))
		for elapsed := time.Duration(0); elapsed < duration && err == nil; elapsed += sampleInterval {
			f.runFor(sampleInterval)
			for index, relay := range relays {
				isLowered := relay.process.group.Admission.Overload.Plan().Step >= overload.StepRenditions
				if isLowered && !wasLowered[index] {
					loweringCounts[index]++
				}
				if wasLowered[index] = isLowered; loweringCounts[index] > 1 {
					err = fmt.Errorf("%s restored all viewers, and lowered them again after %v", relay.member.Name, elapsed)
				}
			}
		}
		return err
	})
	testtool.ExpectFailure(t, "renditions alternate near a CPU quota", violation)
}
