package registry_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/shows/registry/registrytest"
	"github.com/liverelay/liverelay/internal/support/processors"
)

// BenchmarkTargetLoad runs in real time, with all nodes in one process and disks in memory. Five voters, 20 origins and
// two gateways are in regions 80 ms apart. For 20 s, 1,000 shows start and 5,000 keyed cues are posted each second.
func BenchmarkTargetLoad(b *testing.B) {
	const showCount, cuesPerShow, batchSize = 20_000, 5, 2
	for range b.N {
		d := startDeployment(b, slices.Concat(voterAddresses, []string{"d-voter:1", "e-voter:1"}),
			func(_ int, options *registrytest.Options) { options.SegmentSize = 0 })
		var origins []*testNode
		for index := range 20 {
			origins = append(origins, d.createNode(fmt.Sprint("y-relay", index)))
		}
		gateways := []*testNode{d.startGateway("x-gateway", nil), d.startGateway("z-gateway", nil)}
		latencies := make([]time.Duration, showCount*cuesPerShow)
		var posts sync.WaitGroup
		startTime, startCPUTime := time.Now(), processors.ReadCPUTime()
		for index := range showCount {
			if index%batchSize == 0 {
				time.Sleep(time.Until(startTime.Add(time.Duration(index) * time.Millisecond)))
			}
			origins[index%len(origins)].publish(fmt.Sprint("show-", index), false)
			for number := index * cuesPerShow; number < (index+1)*cuesPerShow; number++ {
				posts.Go(func() {
					ctx, cancel := context.WithTimeout(d.ctx, callTimeout)
					defer cancel()
					show, postTime := fmt.Sprint("show-", number*7919%(index+1)), time.Now()
					if status := getStatus(gateways[number%2].PostCue(ctx, show, makeCue(fmt.Sprint(number), "bid", number))); status != 204 {
						b.Errorf("cue %d has the status %d, expected 204", number, status)
					}
					latencies[number] = time.Since(postTime)
				})
			}
		}
		posts.Wait()
		b.ReportMetric((processors.ReadCPUTime()-startCPUTime).Seconds()/time.Since(startTime).Seconds(), "cores")
		slices.Sort(latencies)
		b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
		b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
		time.Sleep(time.Second)
		b.ReportMetric(float64(len(gateways[0].listEvents())+len(gateways[1].listEvents())), "webhooks")
		startTime, startCPUTime = time.Now(), processors.ReadCPUTime()
		if infos, err := gateways[0].ListShows(d.ctx, "", 2*showCount); err != nil || len(infos) != showCount {
			b.Errorf("ListShows has %d shows and the error %v, expected %d", len(infos), err, showCount)
		}
		b.ReportMetric(time.Since(startTime).Seconds()*1000, "list-ms")
		b.ReportMetric((processors.ReadCPUTime()-startCPUTime).Seconds()*1000, "list-cpu-ms")
		d.stop()
	}
}
