package nodenet

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/proxy"
)

func TestBackboneCutBlocksOnePairUntilRestored(t *testing.T) {
	backbone := newBackbone(3)
	backbone.DegradePath(1, 2, 0, 1)
	restore := backbone.CutPath(2, 1)
	if !backbone.Conditions(1, 2).Blocked || backbone.Conditions(2, 3).Blocked {
		t.Errorf("paths = %v, expected only regions 1 and 2 to be blocked", backbone.paths)
	}
	restore()
	if backbone.Conditions(1, 2) != (proxy.Conditions{LossPercent: 1, Traffic: &backbone.Traffic}) {
		t.Errorf("paths = %v, expected the original conditions", backbone.paths)
	}
}

func TestBackboneDegradesOnlyThePathsOfOneRegion(t *testing.T) {
	backbone := newBackbone(3)
	backbone.DegradeRegion(1, 40*time.Millisecond, 1)
	backbone.DegradeRegion(2, 100*time.Millisecond, 4)
	if backbone.Conditions(2, 1) != (proxy.Conditions{Delay: 70 * time.Millisecond, LossPercent: 5, Traffic: &backbone.Traffic}) ||
		backbone.Conditions(1, 3) != (proxy.Conditions{Delay: 20 * time.Millisecond, LossPercent: 1, Traffic: &backbone.Traffic}) ||
		backbone.Conditions(2, 2) != (proxy.Conditions{}) {
		t.Errorf("paths = %v", backbone.paths)
	}
}

func TestIngressLimitAppliesOnlyToTrafficThatEntersTheRegion(t *testing.T) {
	backbone, queue := newBackbone(3), link.NewBottleneck(time.Time{}, 1000, 0)
	restore := backbone.LimitIngress(2, queue)
	for regions, expected := range map[[2]int]*link.Bottleneck{{1, 2}: queue, {3, 2}: queue, {2, 1}: nil, {2, 2}: nil} {
		if actual := backbone.Conditions(regions[0], regions[1]).Bottleneck; actual != expected {
			t.Errorf("regions %v: bottleneck = %p, expected %p", regions, actual, expected)
		}
	}
	restore()
	if backbone.Conditions(1, 2).Bottleneck != nil {
		t.Error("the limit outlasted restore")
	}
}
