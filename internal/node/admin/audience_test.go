package admin

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
)

// runWithViewers gives the show "shoes" 1, 2 and 4 viewers at the relays of eu, and 10, 20 and 40 at those of us. It
// runs test on a node that already follows the counts and on one that does not, each as a collector and as another node.
func runWithViewers(t *testing.T, test func(*deployment)) {
	runInModes(t, []string{"following", "first query", "following collectors", "first query to collectors"}, test)
}

func runInModes(t *testing.T, modes []string, test func(*deployment)) {
	for _, name := range modes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithDeployment(t, func(d *deployment) {
				if strings.HasSuffix(name, "collectors") {
					d.startCollectors()
				}
				d.addViewers()
				if strings.HasPrefix(name, "following") {
					d.requireCount(77)
				}
				test(d)
			})
		})
	}
}

func (d *deployment) addViewers() {
	for index := range 3 {
		d.setCounts(fmt.Sprint("eu-relay-", index+1), map[string]int{"shoes": 1 << index})
		d.setCounts(fmt.Sprint("us-relay-", index+1), map[string]int{"shoes": 10 << index})
	}
}

func TestCountIsAtMostTwoSecondsOld(t *testing.T) {
	runWithViewers(t, func(d *deployment) {
		d.requireCount(77)
		d.setCounts("us-relay-3", nil)
		time.Sleep(time.Second)
		d.requireCount(37)
		d.nodes["us-relay-3"].kill()
		time.Sleep(1500 * time.Millisecond)
		d.requireCount(37, "us-relay-3")
		time.Sleep(11 * time.Minute) // The node stops following.
		d.startNode("us-relay-3")
		d.setCounts("us-relay-3", map[string]int{"shoes": 100})
		d.requireCount(137)
	})
}

func TestCountIsNeverZeroAndCompleteWhileItsViewersMove(t *testing.T) {
	for name, cutOff := range map[string][]string{"connected": nil, "cut off": {"eu-relay-3"}} {
		t.Run(name, func(t *testing.T) {
			runInModes(t, []string{"following", "following collectors"}, func(d *deployment) {
				const pattern, zero = "GET /v1/shows/hats/audience", `{"viewer_count":0,"is_complete":true`
				d.setCounts("eu-relay-2", map[string]int{"hats": 6})
				time.Sleep(time.Second)
				d.update(func() { d.cutOff = cutOff })
				d.setCounts("eu-relay-2", nil)
				time.Sleep(450 * time.Millisecond) // The new relay's report follows the previous relay's.
				d.setCounts("eu-relay-3", map[string]int{"hats": 6})
				for endTime := time.Now().Add(2 * time.Second); time.Now().Before(endTime); time.Sleep(10 * time.Millisecond) {
					if body := d.requireResponse(pattern, "", http.StatusOK); strings.HasPrefix(body, zero) {
						d.t.Fatalf("count = %.100s, expected 6 or an incomplete one", body)
					}
				}
				d.update(func() { d.cutOff = nil })
				time.Sleep(10 * time.Second)
				d.setCounts("eu-relay-3", nil)
				time.Sleep(1850 * time.Millisecond)
				d.requireResponse(pattern, "", http.StatusOK, zero)
			})
		})
	}
}

func TestCountsWorkWithoutAQuorum(t *testing.T) {
	runWithViewers(t, func(d *deployment) {
		d.voters.Kill(0)
		d.voters.Kill(1)
		time.Sleep(5 * time.Second)
		d.requireResponse("GET /v1/shows/shoes/audience", "", http.StatusOK, `"state":"unknown"`, `{"viewer_count":77,`)
		d.requireCount(77)
		d.requireResponse("GET /v1/shows?scope=global", "", http.StatusOK,
			`[{"show":"shoes","state":"unknown","viewer_count":77}],"is_complete":false`)
	})
}

func TestNodeThatIsCutOffNamesTheRelaysThatGossipHasRemoved(t *testing.T) {
	runWithViewers(t, func(d *deployment) {
		d.cutOffNodes("eu-gateway-1")
		d.requireCount(0, "eu-relay-2", "us-relay-1, us-relay-2")
		for pattern, status := range map[string]int{
			"GET /v1/sessions": 200, "GET /v1/shows": 200, "GET /v1/shows?scope=global": 200, "GET /v1/nodes": 200,
			"GET /v1/shows/shoes": 503, "GET /v1/nodes/eu-relay-2/feeds": 503, "DELETE /v1/sessions/" + strings.Repeat("ab", 16): 503,
		} {
			d.requireResponse(pattern, "", status, "eu-relay-1")
		}
	})
}

func TestNodeThatStartsWithoutGossipCountsTheRegistrysRelays(t *testing.T) {
	runWithViewers(t, func(d *deployment) {
		others := append([]string{"eu-gateway-2", "eu-relay-1", "eu-relay-2", "eu-relay-3"}, collectorNames...)
		d.kill()
		d.startNode("eu-gateway-1", others...)
		d.requireCount(77)
		d.requireResponse("GET /v1/shows/shoes", "", http.StatusOK, `"viewer_count":7,`, `"unreachable":[]`)
		d.kill()
		d.cutOffNodes("eu-gateway-1")
		d.startNode("eu-gateway-1", others...)
		d.requireCount(0, "shows.voters")
	})
}

func TestRelayThatIsLostAloneCountsAsDead(t *testing.T) {
	runWithViewers(t, func(d *deployment) {
		d.cutOffNodes("eu-relay-3")
		d.requireCount(73)
		d.requireResponse("GET /v1/sessions", "", http.StatusOK, `"unreachable":[]`)
		d.requireResponse("GET /v1/regions/eu", "", http.StatusOK, `"down":[{"name":"eu-relay-3"`)
	})
}

func TestRelayThatIsLostTogetherWithAGatewayOrStoreMayHaveViewers(t *testing.T) {
	for _, other := range []string{"eu-gateway-2", "eu-store-1"} {
		runWithViewers(t, func(d *deployment) {
			d.cutOffNodes("eu-relay-3", other)
			d.requireCount(73, "eu-relay-3")
			d.requireResponse("GET /v1/sessions", "", http.StatusOK, "eu-relay-3")
			// A node that starts after the loss knows of it too.
			d.kill()
			d.startNode("eu-gateway-1", "eu-relay-3", other)
			d.requireCount(73, "eu-relay-3")
			d.requireResponse("GET /v1/regions/eu", "", http.StatusOK, `{"name":"eu-relay-3","role":"relay","time"`)
			// The other node returns first.
			d.update(func() { d.cutOff = []string{"eu-relay-3"} })
			time.Sleep(4 * time.Second)
			d.requireCount(73, "eu-relay-3")
			time.Sleep(10 * time.Second)
			d.requireCount(73)
		})
	}
}

func TestRelayThatIsLostAfterAGatewaysStopCountsAsDead(t *testing.T) {
	runWithViewers(t, func(d *deployment) {
		d.cutOffNodes("eu-relay-3")
		d.nodes["eu-gateway-2"].kill()
		d.update(func() {
			for _, n := range d.nodes {
				if n.member.Region == "eu" {
					n.departures = append(n.departures, membership.Departure{Name: "eu-gateway-2", Role: membership.RoleGateway, HasStopped: true})
				}
			}
		})
		time.Sleep(6 * time.Second)
		d.requireCount(73)
	})
}

func TestLostRelayThatAnswersIsCounted(t *testing.T) {
	runWithViewers(t, func(d *deployment) {
		d.cutOffNodes("eu-relay-3")
		d.update(func() { d.cutOff = nil }) // Gossip has not found it again.
		time.Sleep(7 * time.Second)
		d.requireCount(77)
	})
}

func TestNodeAtALostRelaysAddressIsNotCountedTwice(t *testing.T) {
	runWithViewers(t, func(d *deployment) {
		d.update(func() {
			d.departures = []membership.Departure{{Name: "eu-relay-9", Role: membership.RoleRelay, Time: time.Now(), NodeAddress: "eu-relay-3"}}
		})
		time.Sleep(2 * time.Second)
		d.requireCount(77)
	})
}

func TestRelayThatHasJustJoinedIsCountedOrUnreachable(t *testing.T) {
	runInModes(t, []string{"following collectors"}, func(d *deployment) {
		d.startNode("eu-relay-4")
		d.setCounts("eu-relay-4", map[string]int{"shoes": 100})
		d.requireCount(77, "eu-relay-4")
		time.Sleep(1500 * time.Millisecond)
		d.requireCount(177)
	})
	runInModes(t, []string{"following", "first query", "first query to collectors"}, func(d *deployment) {
		d.startNode("eu-relay-4")
		d.setCounts("eu-relay-4", map[string]int{"shoes": 100})
		d.requireCount(177)
		d.update(func() { d.cutOff = []string{"eu-relay-5"} })
		d.startNode("eu-relay-5")
		d.requireCount(177, "eu-relay-5")
		d.requireResponse("GET /v1/sessions", "", http.StatusOK, "eu-relay-5")
		d.requireResponse("GET /v1/sessions?node=eu-relay-1", "", http.StatusOK, `"unreachable":[]`)
	})
}

func TestDrainThatOneMemberHasMissedIsNoCrash(t *testing.T) {
	runWithViewers(t, func(d *deployment) {
		if err := d.nodes["eu-relay-3"].registry.CloseSession(d.ctx); err != nil {
			d.t.Fatal(err)
		}
		d.nodes["eu-relay-3"].kill()
		d.update(func() {
			delete(d.nodes, "eu-relay-3")
			d.nodes["eu-gateway-2"].departures = []membership.Departure{{Name: "eu-relay-3", Role: membership.RoleRelay, Time: time.Now()}}
		})
		d.nodes["eu-store-1"].kill()
		time.Sleep(2 * time.Second)
		d.requireCount(73)
		if body := d.requireResponse("GET /v1/regions/eu", "", http.StatusOK); strings.Contains(body, `"down"`) {
			d.t.Errorf("overview = %s, expected no node that is down", body)
		}
	})
}

func TestPeerThatIsCutOffAnswersOnlyIfNoOtherDoes(t *testing.T) {
	runWithViewers(t, func(d *deployment) {
		// Region eu and the voters reach both sides.
		d.update(func() { d.isCutWithinRegion = true })
		d.cutOffNodes("us-relay-1")
		for range 20 {
			d.requireCount(67, "us-relay-1")
			d.requireResponse("GET /v1/regions/us", "", http.StatusOK, `"name":"us-relay-3","role":""`)
		}
		d.nodes["us-relay-2"].kill()
		time.Sleep(2 * time.Second)
		d.requireCount(17, "us-relay-2", "us-relay-3")
		d.requireResponse("GET /v1/regions/us", "", http.StatusOK, `"is_reporter_cut_off":true`)
	})
}

func TestOverviewIsProvisionalIfMostNodesDidNotAnswer(t *testing.T) {
	for failureCount, expected := range map[int]bool{0: false, 3: false, 6: true} {
		page := overview{nodeList: nodeList{Nodes: make([]NodeStatus, 9-failureCount)}}
		page.Unreachable = slices.Grow(page.Unreachable, failureCount)[:failureCount]
		if page.IsProvisional() != expected {
			t.Errorf("%d of 9 nodes failed: IsProvisional = %t, expected %t", failureCount, !expected, expected)
		}
	}
}

func TestManyShowsComeInPagesAndCauseNoSteadyTraffic(t *testing.T) {
	runWithDeployment(t, func(d *deployment) {
		measureTraffic := func() (size int64) {
			d.requireCount(0)
			time.Sleep(2 * time.Second)
			for _, sign := range []int64{-1, 1} {
				for _, n := range d.nodes {
					size += sign * n.rpcNode.SentByteCount.Load()
				}
				time.Sleep(20 * time.Second)
			}
			return size
		}
		idleSize, counts := measureTraffic(), map[string]int{}
		for index := range 2500 {
			counts[fmt.Sprint("show-", index)] = 1 + index
		}
		d.setCounts("eu-relay-1", counts)
		d.setCounts("us-relay-3", counts)
		if size := measureTraffic(); size > idleSize*11/10 {
			d.t.Errorf("2,500 shows cause %d bytes in 20 s, expected the %d of none", size, idleSize)
		}
		for _, show := range []string{"a", "show-1", "show-77x", "z"} {
			d.requireResponse("PATCH /v1/shows/"+show, `{"record": true}`, http.StatusOK)
		}
		for _, query := range []string{"scope=region", "scope=global", "scope=global&limit=3", "limit=50000"} {
			isGlobal, listed, expected := strings.Contains(query, "global"), map[string]int{}, maps.Clone(counts)
			for show := range counts {
				expected[show] *= map[bool]int{true: 2, false: 1}[isGlobal]
			}
			if isGlobal {
				expected["a"], expected["show-77x"], expected["z"] = 0, 0, 0
			}
			for after := ""; ; {
				var page globalShowList
				_ = json.Unmarshal([]byte(d.requireResponse("GET /v1/shows?"+query+after, "", http.StatusOK)), &page)
				for _, show := range page.Shows {
					listed[show.Show] += show.ViewerCount
				}
				if after = "&after=" + page.Next; page.Next == "" {
					break
				}
			}
			if !maps.Equal(listed, expected) {
				d.t.Errorf("%s: the pages have %d shows, expected %d with their counts", query, len(listed), len(expected))
			}
		}
		body := d.requireResponse("GET /v1/regions/eu?show=show-0", "", http.StatusOK, `"show-2499"`, `"show-2400"`, `"show-0"`)
		if count := strings.Count(body, `"feed_count"`); count != maxOverviewShowCount+1 {
			d.t.Errorf("the overview has %d shows, expected %d", count, maxOverviewShowCount+1)
		}
	})
}

func TestRelayThatIsLostWithoutAQuorumIsDownAndMayHaveViewers(t *testing.T) {
	runWithViewers(t, func(d *deployment) {
		d.voters.Kill(0)
		d.voters.Kill(1)
		d.cutOffNodes("eu-relay-3")
		d.requireCount(73, "eu-relay-3")
		d.requireResponse("GET /v1/regions/eu", "", http.StatusOK, `"down":[{"name":"eu-relay-3"`)
	})
}
