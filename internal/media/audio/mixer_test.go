package audio

import (
	"math"
	"slices"
	"testing"
)

func TestMixerKeepsLevelsUntilTheSumWouldClip(t *testing.T) {
	var mixer Mixer
	mix := func(level int16) []int16 {
		pcm := slices.Repeat([]int16{level, level / 2}, SampleRate/100)
		mixer.Start(pcm)
		mixer.Add(func(samples []int16) { copy(samples, pcm) })
		mixer.Finish(pcm)
		return pcm[len(pcm)-ChannelCount:]
	}
	if last := mix(1000); last[0] != 2000 || last[1] != 1000 {
		t.Errorf("quiet sources give %v, expected their sum", last)
	}
	if last := mix(30_000); last[0] < math.MaxInt16-2 || math.Abs(float64(last[0])/float64(last[1])-2) > 0.01 {
		t.Errorf("loud sources give %v, expected full scale in the ratio 2 to 1", last)
	}
	for range 50 {
		mix(1000)
	}
	if last := mix(1000); last[0] != 2000 {
		t.Errorf("the level is %d after 0.5 s, expected 2000", last[0])
	}
}
