package relay

import (
	"context"
	"time"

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
