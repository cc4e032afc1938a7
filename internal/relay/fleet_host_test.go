package relay

import (
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/shows/registry/registrytest"
)

const fleetFrameInterval = time.Second / 30

// fleetShow is a host at the origin relay.
type fleetShow struct {
	name, viewerToken string
	publication       *origin.Publication
	// encoders has one entry for each rendition, the highest first. That one also has the audio.
	encoders []source.Source
}

// startShow publishes one rendition for each of renditionKbps, with a GOP of 2 s.
func (f *fleet) startShow(name string, renditionKbps ...float64) {
	const audioKbps = 64
	show := &fleetShow{name: name, viewerToken: f.deployment.SignToken(name, auth.RoleViewer)}
	show.publication = registrytest.WaitUntilActive(f.origin.process.group.Cascade.AddHost(name, origin.Host{OfferTime: time.Now()}))
	for index, kbps := range renditionKbps {
		keyframeSize := 5000 + 28*int(kbps)
		video := must(source.NewSynthetic(source.SyntheticOptions{
			Show: name, Rendition: uint8(index), Kbps: kbps, Seed: f.random.Uint64(),
			MinKeyframeBytes: keyframeSize, MaxKeyframeBytes: keyframeSize,
		}))
		show.encoders = append(show.encoders, video)
		if index == 0 {
			show.encoders[0] = must(source.NewSyntheticAudio(video, audioKbps))
		}
		show.encoders[index].Restart(f.Now())
	}
	f.shows = append(f.shows, show)
}

// publishFrames appends the frames that were captured by now.
func (s *fleetShow) publishFrames(now time.Time) {
	for index, encoder := range s.encoders {
		for frame, _ := encoder.ReadFrame(now); frame != nil; frame, _ = encoder.ReadFrame(now) {
			frame.Track += media.Track(index)
			frame.ArrivalTime = now
			s.publication.AppendFrame(frame)
		}
	}
}
