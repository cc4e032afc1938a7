package admin

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

// collectorNames sort before eu-gateway-1.
var collectorNames = []string{"eu-gateway-0a", "eu-gateway-0b", "eu-gateway-0c"}

func (d *deployment) startCollectors() {
	for _, name := range collectorNames {
		d.startNode(name)
	}
	time.Sleep(time.Second)
}

// measureByteRate returns how many bytes all nodes send in a second.
func (d *deployment) measureByteRate(secondCount int64) (size int64) {
	for _, sign := range []int64{-1, 1} {
		time.Sleep(time.Duration(secondCount) * time.Second)
		for _, n := range d.nodes {
			size += sign * n.rpcNode.SentByteCount.Load()
		}
	}
	return size / secondCount
}

func TestTrafficIsLinearIfEveryNodeIsAsked(t *testing.T) {
	var rates []int64
	for _, addedCount := range []int{30, 90} {
		runWithDeployment(t, func(d *deployment) {
			d.addViewers()
			for index := range addedCount {
				d.startNode(fmt.Sprint("eu-relay-", 10+index))
			}
			idleRate := d.measureByteRate(4)
			for _, d.testNode = range d.nodes {
				if d.region != nil {
					d.requireCount(77)
				}
			}
			rates = append(rates, d.measureByteRate(4)-idleRate)
		})
	}
	// The region grows from 36 to 96 nodes, and so by a factor of 2.7, whose square is 7.1.
	if t.Logf("bytes a second: %v", rates); rates[1] > 3*rates[0] {
		t.Error("expected at most three times as many in the larger region")
	}
}

func TestSlowRelayKeepsItsStreamsAndRepeatsNoCount(t *testing.T) {
	runWithDeployment(t, func(d *deployment) {
		d.addViewers()
		counts := map[string]int{"shoes": 100}
		for index := range 1000 {
			counts[fmt.Sprint("show-", index)] = 1
		}
		d.setCounts("eu-relay-1", counts)
		d.requireCount(176)
		relay := d.nodes["eu-relay-1"].rpcNode
		sentSize, resume := relay.SentByteCount.Load(), relay.Pause()
		time.Sleep(1500 * time.Millisecond)
		d.requireCount(76, "eu-relay-1")
		resume()
		time.Sleep(time.Second)
		if d.requireCount(176); relay.SentByteCount.Load()-sentSize > 5000 {
			t.Errorf("the relay has sent %d bytes, expected less than its 1,000 counts", relay.SentByteCount.Load()-sentSize)
		}
	})
}

func TestQueryOfOneNodeOpensNoStream(t *testing.T) {
	runWithDeployment(t, func(d *deployment) {
		const secondCount = 60 // Idle traffic is a few periodic messages, whose phase decides a short measurement.
		idleRate := d.measureByteRate(secondCount)
		d.requireResponse("GET /v1/nodes/eu-relay-1/feeds", "", http.StatusOK)
		if rate := d.measureByteRate(secondCount); rate > idleRate*11/10 {
			t.Errorf("the nodes send %d bytes a second, expected the %d before the query", rate, idleRate)
		}
	})
}

func TestCountsSurviveTheCollectors(t *testing.T) {
	runWithDeployment(t, func(d *deployment) {
		d.startCollectors()
		d.addViewers()
		d.requireCount(77)
		d.nodes[collectorNames[0]].kill()
		d.update(func() { d.cutOff = collectorNames[1:2] })
		for count := 100; count < 105; count++ {
			d.setCounts("eu-relay-1", map[string]int{"shoes": count})
			time.Sleep(1900 * time.Millisecond)
			d.requireCount(76 + count)
		}
		d.nodes[collectorNames[2]].kill()
		time.Sleep(1500 * time.Millisecond)
		d.requireCount(70, "eu-relay-1", "eu-relay-2", "eu-relay-3")
		d.requireResponse("GET /v1/shows/shoes", "", http.StatusOK, `"viewer_count":110,`)
		d.cutOffNodes(collectorNames...)
		d.requireCount(180)
	})
}
