package runner

import (
	"github.com/liverelay/liverelay/internal/loadtest/emulator"
	"github.com/liverelay/liverelay/internal/loadtest/record"
)

// generatorSnapshot holds the totals of each part of the generator: first the viewers with the hosts, then
// the proxies.
type generatorSnapshot []*emulator.Statistics

func (e *execution) takeGeneratorSnapshot() generatorSnapshot {
	devices := &emulator.Statistics{}
	for _, worker := range e.workers {
		devices.Add(worker.GetStatistics(), 1)
	}
	if e.network == nil {
		return generatorSnapshot{devices}
	}
	return append(generatorSnapshot{devices}, e.network.ListStatistics()...)
}

func (e *execution) recordGeneratorLoad(scoredStart generatorSnapshot) {
	snapshot := e.takeGeneratorSnapshot()
	e.result.Generator.GeneratorLoad = snapshot.measureSince(scoredStart)
	if count := snapshot[0].DelayedConnectionCount; count > 0 {
		e.addUnemulated("%d TCP connections waited for a file descriptor: raise ulimit -n", count)
	}
	if count := snapshot[0].PortExhaustionCount; count > 0 {
		e.addUnemulated("%d datagrams or connections found no free socket: raise ulimit -n or ip_local_port_range", count)
	}
}

// measureSince takes the lag, and the drops, of the part that is worst at each. In a sum, the viewers' packets
// would hide a proxy, each of whose few packets feeds many viewers.
func (s generatorSnapshot) measureSince(earlier generatorSnapshot) (worst record.GeneratorLoad) {
	for index, totals := range s {
		part := *totals
		part.Add(earlier[index], -1)
		worst.LagP50 = max(worst.LagP50, part.GetLagQuantile(0.5))
		worst.LagP99 = max(worst.LagP99, part.GetLagQuantile(0.99))
		worst.LagMax = max(worst.LagMax, part.GetLagQuantile(1))
		if index == 0 || part.DropCount*worst.PacketCount > worst.DropCount*part.PacketCount {
			worst.PacketCount = part.PacketCount
			worst.DropCount = part.DropCount
		}
	}
	return worst
}
