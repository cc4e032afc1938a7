package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/consensus/consensustest"
)

const cuesPattern = "POST /v1/shows/shoes/cues"

func TestKeyedCuesReplaceEachOther(t *testing.T) {
	runWithDeployment(t, func(d *deployment) {
		data := `"` + strings.Repeat("a", 500) + `"`
		for index := range 100 {
			d.requireResponse(cuesPattern, fmt.Sprintf(`{"id": "bid-%d", "key": "bid", "data": %s}`, index, data), http.StatusNoContent)
		}
		for index := range 10 {
			d.requireResponse(cuesPattern, fmt.Sprintf(`{"id": "lot-%d", "data": %s}`, index, data), http.StatusNoContent)
		}
		sold := fmt.Sprintf(`{"id": "sold", "data": %s}`, data)
		if response := serveRequest(d.router, "backend", cuesPattern, sold); response.Code != 429 || response.Header().Get("Retry-After") == "" {
			d.t.Errorf("status %d and headers %v, expected 429 with Retry-After", response.Code, response.Header())
		}
		for range 2 {
			d.requireResponse("DELETE /v1/shows/shoes/cues/bid", "", http.StatusNoContent)
		}
		d.requireResponse(cuesPattern, sold, http.StatusNoContent)
	})
}

func TestRepeatedCueID(t *testing.T) {
	runWithDeployment(t, func(d *deployment) {
		d.requireResponse(cuesPattern, `{"id": "sale", "data": {"a": 1, "b": 2}, "ttl_seconds": 5}`, http.StatusNoContent)
		d.requireResponse(cuesPattern, `{"id": "sale", "data": {"b": 2, "a": 1}, "ttl_seconds": 5}`, http.StatusNoContent)
		d.requireResponse(cuesPattern, `{"id": "sale", "data": {"a": 1, "b": 3}, "ttl_seconds": 5}`, http.StatusConflict)
		d.requireResponse(cuesPattern, `{"id": "sale", "data": {"a": 1, "b": 2}, "ttl_seconds": 6}`, http.StatusConflict)
		time.Sleep(6 * time.Second)
		d.requireResponse(cuesPattern, `{"id": "sale", "data": {"a": 1, "b": 2}, "ttl_seconds": 5}`, http.StatusConflict, "expired")
	})
}

func TestOneOfTwoRegionsContentsIsStoredWhileAVoterIsDown(t *testing.T) {
	runWithDeployment(t, func(d *deployment) {
		d.voters.Kill(0)
		time.Sleep(5 * time.Second)
		for round := range 50 {
			var statuses [2]int
			var posts sync.WaitGroup
			for index, name := range []string{"eu-gateway-1", "us-gateway-1"} {
				posts.Go(func() {
					time.Sleep(time.Duration(2*round*(1-index)) * time.Millisecond)
					statuses[index] = serveRequest(d.nodes[name].router, "token", cuesPattern, fmt.Sprintf(`{"id": "%d", "data": %d}`, round, index)).Code
				})
			}
			if posts.Wait(); statuses != [2]int{204, 409} && statuses != [2]int{409, 204} {
				d.t.Errorf("round %d: statuses = %v, expected 204 and 409", round, statuses)
			}
		}
	})
}

func TestRegionThatIsCutOffAcceptsNoSecondContent(t *testing.T) {
	runWithDeployment(t, func(d *deployment) {
		d.cutOffNodes("eu-gateway-1")
		startTime := time.Now()
		d.requireResponse(cuesPattern, `{"id": "sale", "data": 1}`, http.StatusServiceUnavailable, "outcome is unknown")
		d.requireResponse("PATCH /v1/shows/shoes", `{"record": true}`, http.StatusServiceUnavailable)
		if elapsed := time.Since(startTime); elapsed >= 2*time.Second {
			d.t.Errorf("two refusals took %v, expected under 1 s each", elapsed)
		}
		if status := serveRequest(d.nodes["us-gateway-1"].router, "token", cuesPattern, `{"id": "sale", "data": 2}`).Code; status != 204 {
			d.t.Errorf("the other region answers %d, expected 204", status)
		}
		d.cutOffNodes()
		d.requireResponse(cuesPattern, `{"id": "sale", "data": 1}`, http.StatusConflict)
	})
}

func TestCueIsStoredAlthoughTheCallerHasDisconnected(t *testing.T) {
	runWithDeployment(t, func(d *deployment) {
		ctx, cancel := context.WithCancel(d.ctx)
		cancel()
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/shows/shoes/cues", strings.NewReader(`{"id":"sale"}`))
		request.Header.Set("Authorization", "Bearer token")
		d.router.Mux.ServeHTTP(httptest.NewRecorder(), request)
		d.requireResponse(cuesPattern, `{"id": "sale", "data": 1}`, http.StatusConflict)
	})
}

func TestPatchKeepsTheOtherSettings(t *testing.T) {
	runWithDeployment(t, func(d *deployment) {
		const expected = `{"presentation_delay_ms":400,"record":true}`
		d.requireResponse("PATCH /v1/shows/shoes", `{"record": true}`, http.StatusOK)
		d.requireResponse("PATCH /v1/shows/shoes", `{"presentation_delay_ms": 400}`, http.StatusOK, expected)
		d.requireResponse("GET /v1/shows/shoes/audience", "", http.StatusOK, `"state":"not_started","settings":`+expected)
	})
}

func TestEndWaitsOnlyForACueThatViewersMayNotHaveFired(t *testing.T) {
	runWithDeployment(t, func(d *deployment) {
		requireWait := func(condition string, expected time.Duration) {
			startTime := time.Now()
			d.requireResponse("POST /v1/shows/shoes/end", `{"reason": "sold out"}`, http.StatusNoContent)
			end, _ := d.region.FindShowEnd("shoes")
			if wait := time.UnixMicro(end.Time).Sub(startTime); (wait-expected).Abs() > 50*time.Millisecond || end.Message != "sold out" {
				d.t.Errorf("%s: the end %+v took effect after %v, expected %v", condition, end, wait, expected)
			}
		}
		postCue := func(id string) { d.requireResponse(cuesPattern, `{"id": "`+id+`"}`, http.StatusNoContent) }
		requireWait("without a cue", 0)
		time.Sleep(time.Minute)
		postCue("first")
		requireWait("after a cue", cuePlayoutTime)
		postCue("second")
		requireWait("as a repetition", 0)
		time.Sleep(time.Minute)
		d.requireResponse("PATCH /v1/shows/shoes", `{"presentation_delay_ms": 2000}`, http.StatusOK)
		postCue("third")
		requireWait("with a long delay", cuePlayoutTime+1200*time.Millisecond)
		time.Sleep(time.Minute)
		postCue("fourth")
		d.update(func() { d.cutOff = []string{"eu-gateway-1"} })
		requireWait("after a cue and the loss of the registry", cuePlayoutTime)
		time.Sleep(time.Minute)
		requireWait("without the registry", 0)
	})
}

func TestConcurrentPostsAreStoredExactlyIfAcknowledged(t *testing.T) {
	runWithDeployment(t, func(d *deployment) {
		// Two gateways post each of 20 IDs with different data. Only 10 cues fit.
		postCue := func(index int) int {
			body := fmt.Sprintf(`{"id": "%d", "data": "%s%02d"}`, index/2, strings.Repeat("x", 508), index)
			return serveRequest(d.nodes[fmt.Sprint("eu-gateway-", 1+index%2)].router, "token", cuesPattern, body).Code
		}
		var statuses [40]int
		var posts sync.WaitGroup
		for index := range statuses {
			posts.Go(func() { statuses[index] = postCue(index) })
		}
		posts.Wait()
		storedCount := 0
		for index, status := range statuses {
			// Only the repetition of a stored cue succeeds now.
			isStored := postCue(index) == http.StatusNoContent
			if isStored != (status == http.StatusNoContent) || status >= 500 {
				d.t.Errorf("post %d has status %d, and stored = %t", index, status, isStored)
			} else if isStored {
				storedCount++
			}
		}
		if storedCount != 10 {
			d.t.Errorf("%d cues are stored, expected 10", storedCount)
		}
	})
}

func TestVoterWithAnEmptyDiskAllowsNoSecondContent(t *testing.T) {
	runWithDeployment(t, func(d *deployment) {
		d.voters.Kill(0)
		time.Sleep(10 * time.Second)
		d.requireResponse(cuesPattern, `{"id": "sale", "data": 19}`, http.StatusNoContent)
		d.voters.Kill(1)
		d.voters.Kill(2)
		d.voters.Disks[1] = new(consensustest.Disk)
		d.voters.Start(0)
		d.voters.Start(1)
		time.Sleep(20 * time.Second)
		d.requireResponse(cuesPattern, `{"id": "sale", "data": 9}`, http.StatusServiceUnavailable)
		d.voters.Start(2)
		time.Sleep(20 * time.Second)
		d.requireResponse(cuesPattern, `{"id": "sale", "data": 9}`, http.StatusConflict)
		d.requireResponse(cuesPattern, `{"id": "sale", "data": 19}`, http.StatusNoContent)
	})
}

// Release 909628e copied every cue to every gateway, store and peer, where a full log took 1.9 GiB.
func TestOnlyVotersGetTheCuesOfAShowWithoutAnOrigin(t *testing.T) {
	runWithDeployment(t, func(d *deployment) {
		const cueCount, dataSize = 500, 500
		measureTraffic := func(operation func()) (size int64) {
			initialSize, endTime := d.sumVoterTraffic(), time.Now().Add(10*time.Second)
			operation()
			time.Sleep(time.Until(endTime))
			return d.sumVoterTraffic() - initialSize
		}
		time.Sleep(5 * time.Second)
		idleSize := measureTraffic(func() {})
		postSize := measureTraffic(func() {
			var posts sync.WaitGroup
			for index := range cueCount {
				posts.Go(func() {
					body := fmt.Sprintf(`{"id": "a", "ttl_seconds": 600, "data": "%s"}`, strings.Repeat("x", dataSize))
					d.requireResponse(fmt.Sprintf("POST /v1/shows/show-%d/cues", index), body, http.StatusNoContent)
				})
			}
			posts.Wait()
		})
		// A cue's other fields and its reply add less than half to its data.
		copyCount, followerCount := float64(postSize-idleSize)/(cueCount*dataSize), float64(len(d.voters.Addresses)-1)
		if copyCount < followerCount || copyCount >= followerCount+1 {
			d.t.Errorf("the voters have sent each cue %.1f times, expected once to each of %v followers", copyCount, followerCount)
		}
		d.nodes["eu-gateway-2"].kill()
		if size := measureTraffic(func() { d.startNode("eu-gateway-2") }) - idleSize; size > cueCount*dataSize/10 {
			d.t.Errorf("a gateway's start causes %d bytes, expected no copy of the cues", size)
		}
	})
}

func (d *deployment) sumVoterTraffic() (size int64) {
	for index := range d.voters.Addresses {
		size += d.voters.GetVoter(index).Node.SentByteCount.Load()
	}
	return size
}
