package audience

import (
	"github.com/liverelay/liverelay/internal/loadtest/emulator"
	"github.com/liverelay/liverelay/internal/support/prefetch"
)

// AddState implements emulator.StateLister.
func (v *viewer) AddState(state *emulator.ClientState) {
	if v.presence == nil || v.tap == nil || v.playback.scorer == nil {
		return
	}
	set, playbackSet := &state[0], &state[1]
	set.Add(&v.presence)
	set.Add(v.presence)
	set.Add(v.player)
	set.Add(v.log)
	prefetch.AddLast(set, v.log.Keys)
	prefetch.AddLast(set, v.log.Accepted)
	set.Add(v.tap)
	prefetch.AddLast(set, v.tap.Frames)
	v.playback.scorer.AddState(playbackSet)
	if p, isSDK := v.player.(*sdkPlayer); isSDK && p.engine != nil {
		p.speaker.Output.AddState(playbackSet)
		p.engine.AddState(&state[2], &state[3])
	}
}

// AddCaptureState implements emulator.StateLister.
func (v *viewer) AddCaptureState(set *prefetch.WorkingSet) {
	if v.presence == nil || v.tap == nil {
		return
	}
	set.Add(&v.presence)
	set.Add(&v.network)
	set.Add(&v.observer)
	set.Add(&v.hasLeft)
	set.Add(&v.record.Taps)
	prefetch.AddLast(set, v.record.Taps)
	set.Add(&v.tap.Time)
	set.Add(&v.tap.DownlinkBytes)
	prefetch.AddLast(set, v.tap.DownlinkBytes)
	prefetch.AddSlice(set, v.flows)
	if v.latestFlow != nil {
		set.Add(v.latestFlow)
		prefetch.AddLast(set, v.latestFlow.Ranges)
	}
}
