package showlog

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

func makeSaleCue(postTime time.Time, price string) cue.Cue {
	sale, _ := cue.New(postTime, "sale", []byte(price), time.Hour)
	return sale
}

// reserveAtAllStores leaves a reservation of the given age, whose post never writes.
func (r *testRegion) reserveAtAllStores(reserved cue.Cue, age time.Duration) {
	for _, log := range r.logs[:3] {
		request := ReserveRequest{Show: "shop", Cue: reserved, AttemptID: "attempt"}
		log.mutex.Lock()
		log.reservations["shop"] = []reservation{{ReserveRequest: request, time: time.Now().Add(-age)}}
		log.nextSweepTime = time.Time{}
		log.mutex.Unlock()
	}
}

func TestRegionWithAnotherContentDoesNotConfirmACopy(t *testing.T) {
	for name, isWritten := range map[string]bool{"written": true, "reserved": false} {
		t.Run(name, func(t *testing.T) {
			r, now := startRegion(t), time.Now()
			remote, local := makeSaleCue(now, "19"), makeSaleCue(now.Add(30*time.Millisecond), "25")
			entries := []Entry{{Show: "shop", Cue: &remote}}
			if isWritten {
				entries = append(entries, Entry{Show: "shop", Cue: &local})
			}
			for _, log := range r.logs[:3] {
				if err := log.AddEntries(entries); err != nil {
					t.Fatal(err)
				}
			}
			if !isWritten {
				r.reserveAtAllStores(local, 0)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if err := r.logs[3].CopyCue(ctx, "shop", remote); err == nil {
				t.Error("CopyCue confirms a content, although the region's viewers may fire another")
			}
		})
	}
}

// delayedRefuser is a region that has stored another content, and whose answer takes roundTripTime.
type delayedRefuser struct{ roundTripTime time.Duration }

func (d delayedRefuser) ReserveCue(ctx context.Context, request ReserveRequest) ([]cue.Cue, error) {
	// Comparing with the deadline keeps the result independent of the machine's load.
	if deadline, _ := ctx.Deadline(); time.Until(deadline) < d.roundTripTime {
		return nil, context.DeadlineExceeded
	}
	return nil, checkRepetition(time.Now(), makeSaleCue(time.Now(), "0"), request.Cue)
}

func (delayedRefuser) ReleaseCue(context.Context, ReserveRequest) error { return nil }

// postBesideRefuser scales the admin API's 850 ms and roundTripTime by 100.
func postBesideRefuser(t *testing.T, roundTripTime time.Duration) error {
	r := startRegion(t)
	ctx, cancel := context.WithTimeout(t.Context(), 100*850*time.Millisecond)
	defer cancel()
	_, err := r.logs[3].PostCue(ctx, "shop", makeSaleCue(time.Now(), "19"), delayedRefuser{100 * roundTripTime})
	return err
}

func TestDistantRegionRefusesAContestedID(t *testing.T) {
	if err := postBesideRefuser(t, 400*time.Millisecond); getStatus(err) != http.StatusConflict {
		t.Errorf("the error is %v, expected status 409", err)
	}
}

func TestUnreachableRegionRefusesAContestedID(t *testing.T) {
	var violation error
	if postBesideRefuser(t, time.Hour) == nil {
		violation = errors.New("both regions have stored their content")
	}
	testtool.ExpectFailure(t, "two regions that cannot reach each other both accept one id", violation)
}

func TestAbandonedPostGivesAnotherContentAFinalAnswer(t *testing.T) {
	r, now := startRegion(t), time.Now()
	r.reserveAtAllStores(makeSaleCue(now.Add(-time.Minute), "19"), time.Minute)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := r.logs[3].PostCue(ctx, "shop", makeSaleCue(now, "25")); getStatus(err) != http.StatusConflict {
		t.Errorf("another content has the error %v, expected status 409", err)
	}
	if status := r.postCue(0, now, "sale", "19"); status != http.StatusNoContent {
		t.Errorf("the same content has status %d, expected 204", status)
	}
}

// Until the earlier post has written or released, neither 204 nor 409 is known to be true.
func TestPostBesideAnUnfinishedPostGetsAFinalAnswer(t *testing.T) {
	r, now := startRegion(t), time.Now()
	r.reserveAtAllStores(makeSaleCue(now.Add(-time.Millisecond), "19"), 0)
	ctx, cancel := context.WithTimeout(t.Context(), 850*time.Millisecond)
	defer cancel()
	_, err := r.logs[3].PostCue(ctx, "shop", makeSaleCue(now, "25"))
	if err == nil {
		t.Fatal("the post is stored, although another content has reserved its ID")
	}
	if IsRefusal(err) {
		err = nil
	}
	testtool.ExpectFailure(t, "a post gets 503 while another content's post has not finished", err)
}

func TestContentsOfOneMillisecondContestEachOther(t *testing.T) {
	r, now := startRegion(t), time.Now()
	lower, higher := makeSaleCue(now, "19"), makeSaleCue(now, "25")
	for index, log := range r.logs[:3] {
		posts := []*cue.Cue{&lower, &higher}
		for _, post := range []*cue.Cue{posts[index%2], posts[1-index%2]} {
			if err := log.AddEntries([]Entry{{Show: "shop", Cue: post}}); err != nil {
				t.Fatal(err)
			}
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	for _, post := range []cue.Cue{lower, higher} {
		if err := r.logs[3].CopyCue(ctx, "shop", post); getStatus(err) != http.StatusConflict {
			t.Errorf("the copy of data %s has the error %v, expected status 409", post.Data, err)
		}
	}
}
