package relay

import (
	"errors"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/viewer"
)

func startPreparedViewer(t *testing.T, hasLowRendition bool) *scoredViewer {
	options := typicalShowOptions
	if hasLowRendition {
		options.lowerRenditions = lowRendition
	}
	s := newSimulationFixture(t).startSimulation(scenario.NewRandom(1, 0), options)
	s.publishAudio(firstPosition)
	s.AdvanceTime(3 * time.Second)
	s.addViewer(link.Parameters{RTT: 55 * time.Millisecond, LossPercent: 1, DownKbps: 15_000, BufferBytes: 400_000})
	v := &scoredViewer{simulatedViewer: s.viewers[0]}
	v.tap(viewer.Config{IsPreparation: true, Pass: v.issuePass(v.publicAddress(0))})
	v.AdvanceTime(time.Second)
	return v
}

func TestPreparationHoldsARecentKeyframeAtABoundedCost(t *testing.T) {
	for hasLowRendition, maxByteCount := range map[bool]uint64{false: 700_000, true: 200_000} {
		v := startPreparedViewer(t, hasLowRendition)
		firstByteCount := v.engine.GetStatistics().Playout.ByteCount
		for range control.PreparedLifetime/time.Second - 1 {
			keyframe := v.engine.HeldKeyframe(v.GetTime())
			if keyframe == nil || !keyframe.Keyframe || !keyframe.Track.IsVideo() {
				t.Fatal("the engine holds no video keyframe")
			}
			if age := v.GetTime().Sub(time.UnixMicro(keyframe.CaptureTime)); age > 7*time.Second {
				t.Fatalf("the keyframe's age is %v, expected at most an interval, a GOP and a transfer", age)
			}
			v.AdvanceTime(time.Second)
		}
		v.AdvanceTime(time.Second)
		if err := v.engine.Err(); !errors.Is(err, viewer.ErrPreparationEnded) || v.holdsKeyframe() {
			t.Errorf("error = %v, expected the end of the preparation and no keyframe", err)
		}
		byteCount := v.engine.GetStatistics().Playout.ByteCount
		t.Logf("low rendition = %t: %d bytes in 1 s, %d in all", hasLowRendition, firstByteCount, byteCount)
		if byteCount > maxByteCount {
			t.Errorf("byteCount = %d, expected at most %d", byteCount, maxByteCount)
		}
	}
}

func (v *scoredViewer) holdsKeyframe() bool { return v.engine.HeldKeyframe(v.GetTime()) != nil }

func TestPreparationSurvivesFaults(t *testing.T) {
	for name, inject := range scoredFaults {
		v := startPreparedViewer(t, false)
		inject(v)
		v.AdvanceTime(6 * time.Second)
		if !v.holdsKeyframe() || v.resumeCount > 0 {
			t.Errorf("%s: error %v after %d resumes, expected a keyframe", name, v.engine.Err(), v.resumeCount)
		}
	}
}

// An unreachable viewer cannot get the notice of a revocation.
func TestUnreachablePreparationShowsNothing(t *testing.T) {
	v := startPreparedViewer(t, false)
	v.extendFault(&v.outageEnds[link.Downlink], time.Minute)
	v.AdvanceTime(2 * time.Second)
	if v.holdsKeyframe() {
		t.Error("the engine still offers its keyframe")
	}
	v.AdvanceTime(4 * time.Second)
	if err := v.engine.Err(); !errors.Is(err, viewer.ErrPreparationEnded) {
		t.Errorf("error = %v, expected the end of the preparation", err)
	}
}
