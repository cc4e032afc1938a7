package registry_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/consensus/consensustest"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/registry"
	"github.com/liverelay/liverelay/internal/shows/registry/registrytest"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

func TestShowRunsFromStartToEnd(t *testing.T) {
	runDeployment(t, func(d *deployment) {
		gateway, origin := d.startGateway("x-gateway", nil), d.startNode("y-relay")
		if info, err := gateway.PatchSettings(d.ctx, testShow, shows.SettingsPatch{Record: new(true)}); err != nil || !info.Settings.Record {
			t.Fatalf("PatchSettings = %+v, %v", info, err)
		}
		report := origin.publish(testShow, false)
		time.Sleep(time.Second)
		if decision := origin.getDecision(); decision.Source != report.Connection || decision.Patch.Record == nil {
			t.Fatalf("decision = %+v, expected the source %d and the patch", decision, report.Connection)
		}
		// The gateway, the leader and the origin are in three regions, and the commit needs a fourth.
		startTime := time.Now()
		status := getStatus(gateway.postCue(makeCue("bid-1", "bid", 1)))
		if elapsed := time.Since(startTime); status != 204 || len(origin.getDecision().Cues) != 1 || elapsed > 6*regionDelay+10*time.Millisecond {
			t.Fatalf("status = %d after %v with cues %v, expected 204 after three round trips", status, elapsed, origin.getDecision().Cues)
		}
		if status := getStatus(gateway.postCue(makeCue("bid-1", "bid", 2))); status != 409 {
			t.Fatalf("status of another content = %d, expected 409", status)
		}
		if status := getStatus(gateway.DeleteCue(d.ctx, testShow, "bid")); status != 204 || len(origin.getDecision().Cues) != 0 {
			t.Fatalf("status of the deletion = %d with cues %v, expected 204 and none", status, origin.getDecision().Cues)
		}
		if infos, err := gateway.ListShows(d.ctx, "", 10); err != nil || len(infos) != 1 || infos[0].State != control.ShowStateLive {
			t.Fatalf("ListShows = %+v, %v", infos, err)
		}
		if err := gateway.EndShow(d.ctx, testShow, succession.End{Time: gateway.GetTime().UnixMicro(), Message: "sold out"}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		if decision := origin.getDecision(); decision.Connections[report.Connection] != succession.CloseEnded || decision.EndMessage != "sold out" {
			t.Fatalf("decision = %+v, expected the end", decision)
		}
		d.expectEvents(gateway, "live", "ended operator")
	})
}

func TestChangeOfLeaderInterruptsNoShow(t *testing.T) {
	runDeployment(t, func(d *deployment) {
		gateway, origin := d.startGateway("x-gateway", nil), d.startNode("y-relay")
		origin.publish(testShow, false)
		time.Sleep(3 * time.Second)
		revision := origin.getDecision().Revision
		for range 3 {
			leader, startTime := d.findLeader(), time.Now()
			d.Kill(leader)
			for id := 0; getStatus(gateway.postCue(makeCue(fmt.Sprint(startTime.Unix(), "-", id), "bid", 1))) != 204; id++ {
				if time.Since(startTime) > 6*time.Second {
					t.Fatal("no cue is confirmed 6 s after the leader's death")
				}
			}
			d.Start(leader)
			time.Sleep(20 * time.Second)
		}
		if d.expectEvents(gateway, "live"); origin.getDecision().Revision != revision || origin.MeasureSilence(time.Now()) > 2*regionDelay {
			t.Fatalf("revision = %d, silence = %v, expected %d and a round trip at most",
				origin.getDecision().Revision, origin.MeasureSilence(time.Now()), revision)
		}
	})
}

func TestFollowerForwardsAClientThatCannotReachTheLeader(t *testing.T) {
	runDeployment(t, func(d *deployment) {
		gateway, origin := d.startGateway("x-gateway", nil), d.startNode("y-relay")
		origin.publish(testShow, false)
		time.Sleep(time.Second)
		leader := voterAddresses[d.findLeader()]
		d.setCut(func(from, to string) bool { return from == leader && to == "y-relay:1" })
		time.Sleep(2 * time.Minute)
		if status := getStatus(gateway.postCue(makeCue("sale", "", 1))); status != 204 {
			t.Fatalf("status = %d, expected 204", status)
		}
		d.expectEvents(gateway, "live")
	})
}

func TestUnreachableRegionEndsItsShowsAfterTenMinutes(t *testing.T) {
	runDeployment(t, func(d *deployment) {
		gateway, origin := d.startGateway("x-gateway", nil), d.startNode("y-relay")
		origin.publish(testShow, false)
		time.Sleep(time.Second)
		d.isolate("y")
		for _, pause := range []time.Duration{0, 9 * time.Minute} {
			time.Sleep(pause)
			if region, err := gateway.postCue(makeCue("sale", "", 1)); region != "y" || err != nil {
				t.Fatalf("PostCue after %v = %q, %v, expected the region y", pause, region, err)
			}
		}
		if d.expectEvents(gateway, "live", "host_reconnecting"); origin.MeasureSilence(time.Now()) < 9*time.Minute {
			t.Fatalf("silence = %v, expected 9 minutes", origin.MeasureSilence(time.Now()))
		}
		time.Sleep(65 * time.Second)
		d.setCut(nil)
		time.Sleep(5 * time.Second)
		d.expectEvents(gateway, "live", "host_reconnecting", "ended region_unreachable", "live")
	})
}

func TestOnlyClientsThatCuesPassSendEachMessageTwice(t *testing.T) {
	runDeployment(t, func(d *deployment) {
		gateway, origin, other := d.startNode("x-gateway"), d.startNode("y-relay"), d.startNode("z-relay")
		origin.publish(testShow, false)
		other.publish("hats", false)
		countMessages := func() (counts [3]int64) {
			time.Sleep(5 * time.Second)
			for _, sign := range []int64{-1, 1} {
				for index, n := range []*testNode{gateway, origin, other} {
					counts[index] += sign * n.process.SentMessageCount.Load()
				}
				time.Sleep(20 * time.Second)
			}
			return counts
		}
		time.Sleep(time.Second / 4) // No heartbeat coincides with a reading.
		before := countMessages()
		if status := getStatus(gateway.postCue(makeCue("sale", "", 1))); status != 204 {
			t.Fatalf("status = %d, expected 204", status)
		}
		if after, expected := countMessages(), [3]int64{2 * before[0], 2 * before[1], before[2]}; after != expected || before[0] == 0 {
			t.Errorf("messages in 20 s = %v, expected %v", after, expected)
		}
	})
}

func TestStandbyThatIsLostTogetherWithTheSourceDoesNotGoLive(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{0, 500 * time.Millisecond, 2 * time.Second} {
		t.Run(offset.String(), func(t *testing.T) {
			runDeployment(t, func(d *deployment) {
				gateway, origin, standbyRelay := d.startGateway("x-gateway", nil), d.startNode("x-relay-1"), d.startNode("x-relay-2")
				origin.publish(testShow, false)
				time.Sleep(time.Second)
				standbyRelay.publish(testShow, true)
				time.Sleep(time.Second)
				d.isolate("x-relay-1")
				time.Sleep(offset)
				d.isolate("x-relay")
				time.Sleep(10 * time.Second)
				d.expectEvents(gateway, "live", "host_reconnecting")
			})
		})
	}
}

func TestOutageOfTheMajorityEndsNoShowWhosePublisherHasReturned(t *testing.T) {
	runDeployment(t, func(d *deployment) {
		gateway, origin := d.startGateway("a-gateway", nil), d.startNode("y-relay")
		report := origin.publish(testShow, false)
		time.Sleep(time.Second)
		report.Status = succession.StatusClosed
		origin.Report(report)
		time.Sleep(2 * time.Second)
		d.Kill(1)
		d.Kill(2)
		origin.publish(testShow, false)
		time.Sleep(5 * time.Minute)
		if status := getStatus(gateway.postCue(makeCue("sale", "", 1))); status != 503 {
			t.Fatalf("status without a majority = %d, expected 503", status)
		}
		if states, err := origin.FetchStates(d.ctx, []string{testShow}); err != nil || states[0] != control.ShowStateHostReconnecting {
			t.Fatalf("FetchStates without a majority = %v, %v, expected host_reconnecting", states, err)
		}
		d.isolate("y")
		d.Start(1)
		d.Start(2)
		d.findLeader()
		time.Sleep(time.Second)
		d.setCut(nil)
		time.Sleep(time.Minute)
		if d.expectEvents(gateway, "live", "host_reconnecting", "live"); len(origin.getDecision().Cues) != 0 {
			t.Fatalf("cues = %v, expected none after the post's deadline", origin.getDecision().Cues)
		}
	})
}

func TestDelayedPostDoesNotReplaceALaterOne(t *testing.T) {
	runDeployment(t, func(d *deployment) {
		slow, other, origin := d.startNode("x-gateway"), d.startNode("z-gateway"), d.startNode("y-relay")
		origin.publish(testShow, false)
		d.isolate("x")
		ctx, cancel := context.WithTimeout(d.ctx, 200*time.Millisecond)
		defer cancel()
		statuses := []int{getStatus(slow.PostCue(ctx, testShow, makeCue("bid-1", "bid", 1))), getStatus(other.postCue(makeCue("bid-2", "bid", 2)))}
		d.setCut(nil)
		time.Sleep(3 * time.Second)
		if cues := origin.getDecision().Cues; !slices.Equal(statuses, []int{503, 204}) || len(cues) != 1 || cues[0].ID != "bid-2" {
			t.Fatalf("statuses = %v, cues = %v, expected 503, 204 and bid-2", statuses, cues)
		}
	})
}

func TestStandbyNeedsTheSilenceOfMediaAndHeartbeats(t *testing.T) {
	runDeployment(t, func(d *deployment) {
		origin, other := d.startNode("x-relay"), d.startNode("y-relay")
		regular, standby := origin.publish(testShow, false), other.publish(testShow, true)
		expectSource := func(pause time.Duration, expected succession.Report) {
			t.Helper()
			if time.Sleep(pause); other.getDecision().Source != expected.Connection {
				t.Fatalf("source after %v = %d, expected %d", pause, other.getDecision().Source, expected.Connection)
			}
		}
		time.Sleep(time.Second)
		resume := origin.process.Pause()
		expectSource(3*time.Second, regular)
		resume()
		time.Sleep(2 * time.Second)
		standby.IsSourceSilent = true
		other.Report(standby)
		expectSource(10*time.Second, regular)
		resume = origin.process.Pause()
		expectSource(1600*time.Millisecond, standby)
		resume()
		expectSource(time.Second, regular)
	})
}

func TestVoterThatMayLackAShowDoesNotDenyIt(t *testing.T) {
	var isImporting atomic.Bool
	runDeployment(t, func(d *deployment) {
		origin := d.startNode("y-relay")
		origin.publish(testShow, false)
		time.Sleep(time.Second)
		isImporting.Store(true)
		if states, err := origin.FetchStates(d.ctx, []string{"other"}); err == nil {
			t.Fatalf("FetchStates during an import = %v, expected an error", states)
		}
		isImporting.Store(false)
		for index := range voterAddresses {
			d.Kill(index)
		}
		d.Disks[0] = &consensustest.Disk{}
		d.Start(0)
		time.Sleep(10 * time.Second)
		if states, err := origin.FetchStates(d.ctx, []string{testShow}); err == nil {
			t.Fatalf("FetchStates at an empty voter = %v, expected an error", states)
		}
	}, func(_ int, options *registrytest.Options) { options.IsImporting = isImporting.Load })
}

func TestDeadlinesPassAfterALeaderWithAFastClock(t *testing.T) {
	var fastIndex atomic.Int64
	fastIndex.Store(-1)
	runDeployment(t, func(d *deployment) {
		gateway, origin := d.startGateway("x-gateway", nil), d.startNode("x-relay")
		leader := d.findLeader()
		fastIndex.Store(int64(leader))
		time.Sleep(3 * time.Second)
		origin.publish(testShow, false)
		time.Sleep(3 * time.Second)
		d.Kill(leader)
		origin.kill()
		time.Sleep(75 * time.Second)
		d.expectEvents(gateway, "live", "host_reconnecting", "ended host_absent")
	}, func(index int, options *registrytest.Options) {
		options.GetRegionTime = func() time.Time {
			if fastIndex.Load() == int64(index) {
				return time.Now().Add(time.Hour)
			}
			return time.Now()
		}
	})
}

func TestFollowerForgetsItsFastClockBeforeItLeads(t *testing.T) {
	var correctIndex atomic.Int64
	correctIndex.Store(-1)
	runDeployment(t, func(d *deployment) {
		origin := d.startNode("x-relay")
		time.Sleep(3 * time.Second)
		leader := d.findLeader()
		correctIndex.Store(int64(leader))
		for _, address := range d.Addresses {
			client := registry.NewClient(registry.ClientOptions{
				Voters: []string{address}, RPCClient: d.GetVoter(leader).Node.Client, GetRegionTime: time.Now,
			})
			if _, err := client.FetchStates(d.ctx, []string{testShow}); err != nil {
				t.Fatal(err)
			}
		}
		correctIndex.Store(-1)
		d.Kill(leader)
		time.Sleep(10 * time.Second)
		if lead := time.Until(origin.GetTime()); !origin.IsConnected() || lead.Abs() > time.Second {
			t.Errorf("the registry's clock is %s ahead, expected a new leader with the right time", lead)
		}
	}, func(index int, options *registrytest.Options) {
		options.GetRegionTime = func() time.Time {
			if correct := correctIndex.Load(); correct >= 0 && correct != int64(index) {
				return time.Now().Add(time.Hour)
			}
			return time.Now()
		}
	})
}

func TestOneGatewayDeliversAThousandEventsASecondThroughAnElection(t *testing.T) {
	runDeployment(t, func(d *deployment) {
		const eventCount = 20_000
		gateway, origin := d.startGateway("x-gateway", nil), d.startNode("y-relay")
		for index := range eventCount {
			if origin.publish(fmt.Sprint("show-", index), false); index == eventCount/4 {
				d.GetVoter(d.findLeader()).Group.TransferLeadership(d.ctx)
			}
			if index%20 == 0 {
				time.Sleep(20 * time.Millisecond)
			}
		}
		time.Sleep(time.Second)
		events, ids := gateway.listEvents(), map[string]bool{}
		for _, event := range events {
			ids[event.ID] = true
		}
		if len(ids) != eventCount || len(events) > eventCount*101/100 {
			t.Fatalf("%d events in %d requests, expected %d with under 1%% duplicates", len(ids), len(events), eventCount)
		}
	})
}

func TestEventsOutlastGatewaysAndRefusals(t *testing.T) {
	runDeployment(t, func(d *deployment) {
		var attemptCount atomic.Int64
		broken := d.startGateway("x-broken", func(state.Event) bool { return attemptCount.Add(1) > 0 })
		var posts sync.WaitGroup
		for index := range 2000 {
			posts.Go(func() {
				if err := broken.PostEvent(d.ctx, state.Event{ID: fmt.Sprint(index / 2), Type: "recording.ready", Show: testShow}); err != nil {
					t.Error(err)
				}
			})
		}
		posts.Wait()
		time.Sleep(5 * time.Minute)
		if count := attemptCount.Load(); count < 5000 || count > 15_000 || broken.GetPendingEventCount() != 1000 {
			t.Fatalf("%d attempts for %d events, expected about 10 for each of 1,000", count, broken.GetPendingEventCount())
		}
		dying := d.startNode("y-dying")
		go dying.DeliverEvents(dying.ctx, 100, func(ctx context.Context, _ state.Event) error {
			<-ctx.Done()
			return ctx.Err()
		})
		time.Sleep(time.Minute)
		dying.kill()
		working := d.startGateway("z-gateway", nil)
		time.Sleep(4 * time.Minute)
		if count := len(working.listEvents()); count != 1000 || working.GetPendingEventCount() != 0 {
			t.Fatalf("%d events are delivered and %d pending, expected 1,000 and 0", count, working.GetPendingEventCount())
		}
	})
}

func TestListNodesKeepsOnlyLostNodes(t *testing.T) {
	runDeployment(t, func(d *deployment) {
		reader, stopped, crashed := d.startNode("x-reader"), d.startNode("y-stopped"), d.startNode("y-crashed")
		if err := stopped.CloseSession(d.ctx); err != nil {
			t.Fatal(err)
		}
		stopped.kill()
		crashed.kill()
		time.Sleep(10 * time.Second)
		if nodes, err := reader.ListNodes(d.ctx, "y"); err != nil || len(nodes) != 1 || nodes[0].Name != "y-crashed" || nodes[0].LossTime == 0 {
			t.Fatalf("ListNodes = %+v, %v, expected the lost y-crashed", nodes, err)
		}
		d.startNode("y-crashed")
		if nodes, err := reader.ListNodes(d.ctx, "y"); err != nil || len(nodes) != 1 || nodes[0].LossTime != 0 {
			t.Fatalf("ListNodes after a restart = %+v, %v, expected one open session", nodes, err)
		}
	})
}
