package mediasim

import (
	"fmt"
	"testing"
	"time"
)

func measureEgress(r *Result) float64 {
	return float64(r.SteadyCost.ByteCount) / float64(r.Show.CountBytes(r.JoinTime+SettleTime, r.EndTime))
}

func TestBundlesFillTheDatagramsThatThePathCarries(t *testing.T) {
	t.Parallel()
	for mtu, datagramSize := range map[int]int{1500: 1452, 1400: 1352, 1280: 1232, 1250: 1200} {
		t.Run(fmt.Sprint("MTU of ", mtu), func(t *testing.T) {
			parameters := goodLink
			parameters.MTU, parameters.IPv6, parameters.LossPercent = mtu, true, 0
			runSeeds(t, Trial{Show: standardShow, Link: parameters}, func(t *testing.T, r *Result) {
				meanSize := r.SteadyCost.ByteCount / r.SteadyCost.PacketCount
				checkAtMost(t, "mean datagram size", meanSize, datagramSize)
				checkAtMost(t, "unused bytes of a datagram", datagramSize-meanSize, datagramSize/15)
				checkAtMost(t, "egress", measureEgress(r), 1.04)
				checkAtMost(t, "sends a second", float64(r.SteadyCost.SendCount)/(r.EndTime-r.JoinTime-SettleTime).Seconds(), 14)
			})
		})
	}
}

func TestViewerDoesNotNoticeThatTheMTUFalls(t *testing.T) {
	t.Parallel()
	for _, mtu := range []int{1400, 1240} {
		t.Run(fmt.Sprint("to ", mtu), func(t *testing.T) {
			fault := Fault{Time: 12 * second, ExtraRTT: time.Millisecond, NewMTU: mtu}
			runSeeds(t, Trial{Show: standardShow, Link: goodLink, Fault: fault}, func(t *testing.T, r *Result) {
				checkAtMost(t, "impaired time", sumExperience(r.Fault.Time, r).Impaired, 0)
				checkAtMost(t, "egress", measureEgress(r), 1.1)
			})
		})
	}
}
