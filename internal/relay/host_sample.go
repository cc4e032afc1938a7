package relay

import (
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/overload"
	"github.com/liverelay/liverelay/internal/support/periodic"
	"github.com/liverelay/liverelay/internal/support/processors"
	"github.com/liverelay/liverelay/internal/transport/qdisc"
)

const hostSampleInterval = time.Second

// hostCounters are totals of the process and its host.
type hostCounters struct {
	time                 time.Time
	cpuTime              time.Duration
	sendCount, dropCount uint64
}

// sampleHost gives the overload controller what no shard can measure, until ctx ends.
func (r *Relay) sampleHost(ctx context.Context) {
	var queueDrops qdisc.DropCounter
	previous := r.readHostCounters(&queueDrops)
	periodic.Run(ctx, hostSampleInterval, func() {
		if r.viewerCount() == 0 {
			return
		}
		latest := r.readHostCounters(&queueDrops)
		r.group.Admission.Overload.RecordHostSample(overload.HostSample{
			UsedCores:     float64(latest.cpuTime-previous.cpuTime) / float64(latest.time.Sub(previous.time)),
			SendDropShare: float64(latest.dropCount-previous.dropCount) / float64(latest.sendCount-previous.sendCount+1),
			IsNetworkLate: r.group.Cascade.GetDelayMeter().IsLate(latest.time),
		})
		previous = latest
	})
}

func (r *Relay) readHostCounters(queueDrops *qdisc.DropCounter) hostCounters {
	counters := hostCounters{time: time.Now(), cpuTime: processors.ReadCPUTime()}
	counters.dropCount, _ = queueDrops.Read() // registerSocketMetrics logs a failure.
	for _, conn := range r.conns {
		counters.sendCount += conn.Counters.Sends.Load()
		counters.dropCount += conn.Counters.SendDrops.Load()
	}
	return counters
}

// measureCPUShare returns the process's CPU time since the previous call, over the most that its shards could use. The
// shards' own busy time would also count each wait for a processor, of which a lightly loaded process keeps only one or two.
func (r *Relay) measureCPUShare() float64 {
	if r.group.Admission.Slots(admission.RoleHost).UsedCount() == 0 {
		r.cpuSample = hostCounters{}
		return 0
	}
	previous := r.cpuSample
	r.cpuSample = hostCounters{time: time.Now(), cpuTime: processors.ReadCPUTime()}
	if previous.time.IsZero() || !r.cpuSample.time.After(previous.time) {
		return 0
	}
	coreCount := min(len(r.group.Shards()), processors.InitialCount())
	return float64(r.cpuSample.cpuTime-previous.cpuTime) / float64(r.cpuSample.time.Sub(previous.time)) / float64(coreCount)
}
