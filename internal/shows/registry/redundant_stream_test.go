package registry

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/cluster/rpc/rpctest"
)

// connectStreams gives the sender the addresses "primary" and "spare", so that each connection has its own delay.
func connectStreams(ctx context.Context, t *testing.T, network *rpctest.Network) (local, remote, localSpare, remoteSpare *rpc.Stream) {
	accepted := make(chan *rpc.Stream)
	rpc.HandleStream(network.AddNode(ctx, "receiver").Mux, streamPath, func(stream *rpc.Stream) {
		accepted <- stream
		<-ctx.Done()
	})
	connect := func(address string) (local, remote *rpc.Stream) {
		local, err := network.AddNode(ctx, address).Client.OpenStream(ctx, "receiver", streamPath)
		if err != nil {
			t.Fatal(err)
		}
		return local, <-accepted
	}
	local, remote = connect("primary")
	localSpare, remoteSpare = connect("spare")
	return local, remote, localSpare, remoteSpare
}

func TestAlternatingMessagesTakeOneWriteEachAndPassAStalledConnection(t *testing.T) {
	const messageCount, delay, interval = 21, 40 * time.Millisecond, 30 * time.Millisecond
	for _, stalled := range []string{"primary", "spare"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var isStarted atomic.Bool
			var writeCount atomic.Int64
			local, remote, localSpare, remoteSpare := connectStreams(ctx, t, &rpctest.Network{GetDelay: func(from, _ string) time.Duration {
				if writeCount.Add(1); isStarted.Load() && from == stalled {
					return time.Second
				}
				return delay
			}})
			sender, receiver := newRedundantStream(ctx, local, 0), newRedundantStream(ctx, remote, 0)
			go sender.runSpare(localSpare)
			go receiver.runSpare(remoteSpare)
			synctest.Wait()
			isStarted.Store(true)
			writeCount.Store(0)
			startTime := time.Now()
			go func() {
				for index := range byte(messageCount) {
					_ = sender.SendAlternating([]byte{index})
					time.Sleep(interval)
				}
				_ = sender.Flush()
			}()
			for index := range messageCount {
				message, err := receiver.Receive()
				if elapsed := time.Since(startTime) - time.Duration(index)*interval; err != nil || int(message[0]) != index || elapsed > delay+interval {
					t.Fatalf("stalled %s: message %d = %v, %v after %v, expected at most %v", stalled, index, message, err, elapsed, delay+interval)
				}
			}
			if time.Sleep(interval); writeCount.Load() != messageCount+1 {
				t.Errorf("stalled %s: %d writes, expected %d", stalled, writeCount.Load(), messageCount+1)
			}
		})
	}
}

func TestRedundantStreamDeliversEachMessageOnceInOrderByTheFasterConnection(t *testing.T) {
	const messageCount, delay, stall = 300, 40 * time.Millisecond, 300 * time.Millisecond
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var stalled atomic.Value
			network := &rpctest.Network{GetDelay: func(from, _ string) time.Duration {
				return map[bool]time.Duration{false: delay, true: delay + stall}[from == stalled.Load()]
			}}
			local, remote, localSpare, remoteSpare := connectStreams(ctx, t, network)
			sender, receiver := newRedundantStream(ctx, local, 0), newRedundantStream(ctx, remote, 0)
			go receiver.runSpare(remoteSpare)
			startTime, random := time.Now(), rand.New(rand.NewPCG(seed, 0))
			// Each 10 ms has one message. The spare exists from 50 to 250, and lacks the large message 100.
			makeMessage := func(index int) string {
				return fmt.Sprint(index, strings.Repeat(" ", map[int]int{100: maxCopySize}[index]))
			}
			go func() {
				for index := range messageCount {
					switch index {
					case 50:
						go sender.runSpare(localSpare)
					case 250:
						localSpare.Close()
					}
					// Before 120, any message may be lost. After that, the two connections never stall at once.
					if stalled.Store(map[int]string{160: "primary", 200: "spare"}[index]); index < 120 {
						stalled.Store(map[int]string{0: "primary", 1: "spare"}[random.IntN(10)])
					}
					_ = sender.Send([]byte(makeMessage(index)))
					time.Sleep(10 * time.Millisecond)
				}
				sender.Close()
			}()
			for index := range messageCount {
				if message, err := receiver.Receive(); err != nil || string(message) != makeMessage(index) {
					t.Fatalf("seed %d: message %d = %.10q, %v", seed, index, message, err)
				}
				if elapsed := time.Since(startTime) - time.Duration(index)*10*time.Millisecond; index >= 150 && elapsed != delay {
					t.Fatalf("seed %d: message %d took %v, expected %v", seed, index, elapsed, delay)
				}
			}
			if message, err := receiver.Receive(); err == nil {
				t.Fatalf("seed %d: got %.10q after the last message, expected an error", seed, message)
			}
		})
	}
}
