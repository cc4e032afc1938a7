package membership

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
)

func TestBundlesCarryEveryMessageInOrderAndInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageCount, memberCount, spacing = 1000, 2, 200 * time.Microsecond
		buildPayload := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, index%40) }
		startTime, datagramCount := time.Now(), 0
		nextIndexes := [memberCount]int{0, 1}
		bundles := bundler{sendBundle: func(to ids.RelayID, bundle []byte) {
			datagramCount++
			splitBundle(bundle[:min(len(bundle), MaxPayloadSize)], func(message []byte) {
				index := nextIndexes[to]
				nextIndexes[to] += memberCount
				delay := time.Since(startTime) - time.Duration(index)*spacing
				if !bytes.Equal(message[1:], buildPayload(index)) || delay > bundleInterval || index == 0 && delay > 0 {
					t.Errorf("message %d = %v after %v", index, message, delay)
				}
			})
		}}
		for index := range messageCount {
			bundles.addMessage(ids.RelayID(index%memberCount), KindEpochReport, buildPayload(index))
			time.Sleep(spacing)
		}
		time.Sleep(3 * bundleInterval)
		bundles.mutex.Lock()
		defer bundles.mutex.Unlock()
		if nextIndexes != [...]int{messageCount, messageCount + 1} || datagramCount > 30 || bundles.payloads != nil {
			t.Errorf("nextIndexes = %v after %d datagrams, payloads = %v", nextIndexes, datagramCount, bundles.payloads)
		}
	})
}
