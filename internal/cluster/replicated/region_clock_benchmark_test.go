package replicated

import (
	"testing"
	"time"
)

func BenchmarkRegionTime(b *testing.B) {
	log := &Log[int, clockTestEntry]{options: Options{StoreAddresses: []string{"a", "b", "c"}, GetWallTime: time.Now}}
	for _, address := range log.options.StoreAddresses {
		log.clocks.recordSample(address, sourceState{Time: time.Now().Round(0), receiveTime: time.Now(), minReadTime: time.Now().Add(-time.Millisecond)})
	}
	for b.Loop() {
		log.RegionTime()
	}
}
