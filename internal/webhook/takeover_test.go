package webhook

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
)

// restartGateways replaces one gateway after the other with one in region that has only the log.
func (r *testRegion) restartGateways(region string) {
	for _, gateway := range r.gateways {
		gateway.stop()
		time.Sleep(time.Second)
		gateway.start(region)
	}
}

// keepHostAlive refreshes the directory's record for duration, without an announcement to the gateways.
func (r *testRegion) keepHostAlive(generation media.Generation, duration time.Duration) {
	for range duration / time.Second {
		r.setDirectoryRecord(generation, false)
		time.Sleep(time.Second)
	}
}

func TestRestartedGatewaysEndTheShowOnTime(t *testing.T) {
	runWithLiveShow(t, func(r *testRegion) {
		r.setDirectoryRecord(1, true)
		r.setMembers(allMembers[:2])
		r.requireEvents(30*time.Second, "1004 show.host_reconnecting")
		r.setMembers(allMembers)
		r.gateways[1].stop()
		r.gateways[2].stop()
		r.restartGateways("eu")
		r.requireEvents(25 * time.Second)
		r.requireEvents(10*time.Second, "1005 show.ended host_absent")
	})
}

func TestHostReturnsAndLeavesWhileNoGatewayRuns(t *testing.T) {
	runWithLiveShow(t, func(r *testRegion) {
		r.setDirectoryRecord(2, true)
		r.restartGateways("eu")
		r.requireEvents(5*time.Minute,
			"1001 show.host_reconnecting", "2001 show.host_reconnecting", "2002 show.ended host_absent")
	})
}

func TestOtherRegionEndsTheShowOfADeadRegion(t *testing.T) {
	runWithLiveShow(t, func(r *testRegion) {
		r.restartGateways("us")
		r.keepHostAlive(1, 5*time.Minute)
		r.requireEvents(0)
		r.requireEvents(40*time.Second, "1004 show.host_reconnecting")
		r.requireEvents(time.Minute, "1005 show.ended host_absent")
	})
}

func TestOtherRegionRetractsItsReportOfAnAbsence(t *testing.T) {
	runWithLiveShow(t, func(r *testRegion) {
		r.restartGateways("us")
		r.keepHostAlive(1, time.Second)
		r.requireEvents(40*time.Second, "1004 show.host_reconnecting")
		r.keepHostAlive(1, 5*time.Minute)
		r.requireEvents(0, "1006 show.live")
	})
}

func TestOriginsRegionRetractsAnEndAfterAPartition(t *testing.T) {
	runWithLiveShow(t, func(r *testRegion) {
		r.restartGateways("us")
		r.keepHostAlive(1, time.Second)
		r.requireEvents(5*time.Minute, "1004 show.host_reconnecting", "1005 show.ended host_absent")
		r.restartGateways("eu")
		for range 2 {
			r.announceHost(1, "eu")
			time.Sleep(time.Second)
		}
		r.requireEvents(5*time.Second, "1006 show.live")
	})
}

func TestIsolatedRegionEndsNoShowOfAnother(t *testing.T) {
	runWithLiveShow(t, func(r *testRegion) {
		r.isRegionIsolated.Store(true)
		r.restartGateways("us")
		r.keepHostAlive(1, time.Second)
		r.requireEvents(5 * time.Minute)
		r.isRegionIsolated.Store(false)
		r.requireEvents(5 * time.Second) // The next announcement between regions may take this long.
		r.keepHostAlive(1, time.Minute)
		r.requireEvents(0)
	})
}

func TestGatewayInfersNoAbsenceFromAnUnsynchronizedLog(t *testing.T) {
	runWithLiveShow(t, func(r *testRegion) {
		r.directoryRecord.Store(&origin.CachedRecord{Record: origin.Record{Show: "shop"}})
		r.restartGateways("eu")
		r.requireEvents(5 * time.Minute)
		// The directory then restores the record from the stores.
		restored, _ := r.log.HandleRecordLookup(t.Context(), []string{"shop"})
		r.directoryRecord.Store(&origin.CachedRecord{Record: restored[0].Record, Expiry: r.startTime})
		r.requireEvents(5 * time.Minute)
	})
}

func TestGenerationThatOnlyAStoreKnowsEndsAfterAFullAbsence(t *testing.T) {
	runWithLiveShow(t, func(r *testRegion) {
		// The store has heard a standby's generation, which no gateway has logged.
		restored, _ := r.log.HandleRecordLookup(t.Context(), []string{"shop"})
		restored[0].Generation++
		restored[0].MediaAddress = originAddress // This log has no stores, and so is never synchronized.
		r.directoryRecord.Store(&origin.CachedRecord{Record: restored[0].Record, Expiry: time.Now(), StartTime: r.startTime})
		for _, gateway := range r.gateways {
			gateway.SendMessage(originID, membership.KindOriginWatch, nil)
		}
		time.Sleep(origin.AbsenceTimeout - time.Second)
		for _, expected := range []control.ShowState{control.ShowStateHostReconnecting, control.ShowStateEnded} {
			if actual := r.log.FindLatestEvent(time.Now(), "shop").State; actual != expected {
				t.Errorf("state after %s = %s, expected %s", time.Since(r.startTime), actual, expected)
			}
			time.Sleep(2 * time.Second)
		}
	})
}
