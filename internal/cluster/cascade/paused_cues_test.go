package cascade

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
)

func TestOriginWritesNoCueThatWasDeletedDuringItsPause(t *testing.T) {
	for name, test := range map[string]struct {
		isDeleted, isCutOff bool
		expected            []string
		maxWait             time.Duration
	}{
		"deleted":            {true, false, []string{"bid"}, time.Second},
		"kept":               {false, false, []string{"lot", "bid"}, 1500 * time.Millisecond},
		"no voter afterward": {false, true, []string{"lot", "bid"}, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runDeployment(t, oneRegion, func(d *deployment) {
				relay, backend := d.getRelay(0, 0), d.getRelay(0, 1).client
				publication := relay.AddHost(testShow, origin.Host{OfferTime: relay.NewOfferTime()})
				writeKeyframe := func() (ids []string) {
					frame := &media.Frame{Track: media.FirstVideoTrack, Keyframe: true, Data: []byte{0, 0, 1, 0x65, 1}, CaptureTime: time.Now().UnixMicro()}
					publication.AppendFrame(frame)
					for _, message := range new(cue.Reader).ReadCues(frame) {
						ids = append(ids, message.ID)
					}
					return ids
				}
				for _, id := range []string{"lot", "bid"} {
					posted, err := cue.New(time.Now(), id, nil, time.Hour)
					posted.Key = id
					if _, postErr := backend.PostCue(d.ctx, testShow, posted); errors.Join(err, postErr) != nil {
						d.t.Fatal(err, postErr)
					}
				}
				repeatFor(time.Second, func() { writeKeyframe() })
				resume := relay.pauseProcess()
				if test.isCutOff {
					d.cutOffProcesses(isStore)
				}
				if time.Sleep(time.Second); test.isDeleted {
					if _, err := backend.DeleteCue(d.ctx, testShow, "lot"); err != nil {
						d.t.Fatal(err)
					}
				}
				ids := writeKeyframe() // A queued frame is read before the registry's message.
				resume()
				for deadline := time.Now().Add(test.maxWait); len(ids) == 0 && time.Now().Before(deadline); ids = writeKeyframe() {
					time.Sleep(frameInterval)
				}
				if !slices.Equal(ids, test.expected) {
					d.t.Errorf("the first cues after the pause are %q, expected %q", ids, test.expected)
				}
			})
		})
	}
}
