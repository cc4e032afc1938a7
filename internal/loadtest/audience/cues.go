package audience

import (
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/backend"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
)

// checkpointInterval is much shorter than a cue's lifetime, so each cue that a tap must have fired has a checkpoint.
const checkpointInterval = 5 * time.Second

// fireCues records the cues that a player reads in a decoded frame.
func (v *viewer) fireCues(frame *media.Frame) {
	if v.Scenario.Backend.CueIntervalS == 0 || !cue.HasMessages(frame) {
		return
	}
	for _, message := range v.playback.cues.ReadCues(frame) {
		fired := record.FiredCue{Time: record.ConvertToMillis(v.clock.GetOffset(time.Now()))}
		fired.Index, fired.IsAltered = backend.VerifyCue(v.ShowNames[v.tap.Show-1], message.ID, message.Data)
		v.tap.Cues = append(v.tap.Cues, fired)
	}
}

// recordCueCheckpoint adds the frame that appears at showTime. It replaces the previous one, unless that is needed.
func (v *viewer) recordCueCheckpoint(showTime time.Time, captureTime time.Duration) {
	if v.Scenario.Backend.CueIntervalS == 0 {
		return
	}
	checkpoints, checkpoint := v.tap.CueCheckpoints, record.CueCheckpoint{
		CaptureTime: record.ConvertToMillis(captureTime + v.clock.GetSkew(showTime)),
		ShowTime:    record.ConvertToMillis(v.clock.GetOffset(showTime)),
		FiredCount:  len(v.tap.Cues),
	}
	if last := len(checkpoints) - 1; last > 0 && checkpoints[last].FiredCount == checkpoint.FiredCount &&
		(checkpoint.ShowTime-checkpoints[last-1].ShowTime).Duration() < checkpointInterval {
		checkpoints = checkpoints[:last]
	}
	v.tap.CueCheckpoints = append(checkpoints, checkpoint)
}
