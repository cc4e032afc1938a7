package audience

import (
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/native/control"
	sdk "github.com/liverelay/liverelay/internal/native/viewer"
)

// preparationLead is how long before a swipe its show is prepared.
const preparationLead = time.Second

// preparation is the next show of a swiper. It shares the device and the link with the show that plays.
type preparation struct {
	show  int
	token string
	pass  *control.PassDocument
	// engine is nil until the backend has answered.
	engine *phoneEngine
}

func (v *viewer) drawsPreparation() bool {
	share := v.Scenario.Audience.PrepareShare
	if share == 0 || v.Client == record.ClientWHEP || v.record.Probe {
		return false
	}
	return v.newTapRandom(streamPreparation, len(v.record.Taps)+1).Float64() < share
}

// prepareShow gets the next tap's token and pass early, and connects with them.
func (v *viewer) prepareShow(now time.Time, show int) {
	if v.Client == record.ClientSDKCold && !v.hasBootstrap {
		return
	}
	next := &preparation{show: show}
	v.preparation = next
	address, getsPass := v.drawPassAddress(len(v.record.Taps)+1, v.reportedAttachment.Address())
	if !getsPass {
		v.startPreparation(now)
		return
	}
	region := v.record.Region
	go func() {
		token, pass, err := v.fetchPass(region, v.ShowNames[show-1], address, "")
		v.worker.Post(func(now time.Time) {
			if err == nil {
				next.token = token
				next.pass = pass
			}
			if v.isPresent() && v.preparation == next {
				v.startPreparation(now)
			}
		})
	}()
}

func (v *viewer) startPreparation(now time.Time) {
	next := v.preparation
	if next.token == "" {
		next.token = v.signViewerToken(next.show)
	}
	config := sdk.Config{
		Regions: v.drawEntries(false), KeepEntryOrder: true, Trust: v.trust, Show: v.ShowNames[next.show-1],
		Token: next.token, Pass: next.pass, Seed: v.random.Uint64(), History: &v.history, IsPreparation: true,
		RegionNames: v.listRegionNames(), OnKeys: v.recordKeys,
	}
	v.keepOnOwnHost(&config)
	next.engine = newPhoneEngine(now, v.clockError, config)
	if v.reportedAttachment.index != 0 {
		next.engine.NotifyNetworkChange(now, v.reportedAttachment.index)
	}
	v.device.RequestPoll()
}

// isRunning reports whether p has an engine. p may be nil.
func (p *preparation) isRunning() bool { return p != nil && p.engine != nil }

// playPreparation ends the preparation, if there is one. If it is for the tap's show, the player shows its keyframe
// and takes its token and pass.
func (p *sdkPlayer) playPreparation(now time.Time) {
	prepared := p.preparation
	p.preparation = nil
	if !prepared.isRunning() {
		return
	}
	keyframe := prepared.engine.HeldKeyframe(now)
	prepared.engine.Leave(now, p.device)
	p.joinMeter = joinMeter{}
	if prepared.show != p.show {
		return
	}
	p.token = prepared.token
	p.pass = prepared.pass
	if keyframe == nil {
		return
	}
	if isDecoded := p.decodeVideo(keyframe); isDecoded {
		p.showPicture(now)
	}
}
