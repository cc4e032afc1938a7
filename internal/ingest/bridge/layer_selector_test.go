package bridge

import (
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// Each word has the frames of one capture time: s and l are those of the small and the large layer, and capitals keyframes.
func TestLayerSelectorTakesTheLargestLayerThatArrives(t *testing.T) {
	for name, test := range map[string]struct {
		interval         time.Duration
		frames, expected string
	}{
		"large layer starts late": {200 * time.Millisecond, "S s sL sl Sl", "S s sL l l"},
		"short gap":               {200 * time.Millisecond, "LS s Sl", "L  l"},
		"pause and return":        {200 * time.Millisecond, "LS s s s s S s sL sl", "L    ? S s sL l"},
		"slides":                  {2 * time.Second, "LS SL sl", "L L l"},
	} {
		var selector layerSelector
		var words []string
		for index, word := range strings.Fields(test.frames) {
			selected := ""
			for _, frame := range word {
				track := media.FirstVideoTrack
				if frame == 'l' || frame == 'L' {
					track++
				}
				if selector.selectFrame(track, time.Hour+time.Duration(index)*test.interval, map[rune]int{'S': 320, 'L': 1280}[frame]) {
					selected += string(frame)
				}
				if selector.needsKeyframe(track) {
					selected += "?" // A request for a keyframe.
				}
			}
			words = append(words, selected)
		}
		if actual := strings.Join(words, " "); actual != test.expected {
			t.Errorf("%s: selected %q, expected %q", name, actual, test.expected)
		}
	}
}
