// Command stoppedworld shows that Go 1.26 can stop all goroutines until the next timer expires, if one of them enters a
// blocking system call just as the runtime stops the world. See journal/chance-failures.md.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

func main() {
	duration := flag.Duration("duration", 20*time.Second, "the duration of the experiment")
	timerInterval := flag.Duration("timer-interval", 2*time.Second, "the interval of the only timer")
	flag.Parse()
	ticker := time.NewTicker(*timerInterval)
	go func() {
		for range ticker.C {
			continue
		}
	}()
	var pipe [2]int
	if err := syscall.Pipe(pipe[:]); err != nil {
		log.Fatal(err)
	}
	var round atomic.Int64
	go readOncePerRound(pipe[0], &round)
	var stopCount int
	var longestStop time.Duration
	var statistics runtime.MemStats
	for endTime := time.Now().Add(*duration); time.Now().Before(endTime); stopCount++ {
		for round.Load()%2 == 0 { // The reader makes it odd when it is running.
			continue
		}
		round.Add(1)
		startTime := time.Now()
		runtime.ReadMemStats(&statistics) // Stops the world, as a garbage collection does twice.
		longestStop = max(longestStop, time.Since(startTime))
		if _, err := syscall.Write(pipe[1], []byte{0}); err != nil {
			log.Fatal(err)
		}
	}
	fmt.Printf("the longest of %d stops took %v\n", stopCount, longestStop)
}

func readOncePerRound(descriptor int, round *atomic.Int64) {
	for buffer := make([]byte, 1); ; {
		for round.Add(1); round.Load()%2 == 1; {
			continue
		}
		for range rand.N(2000) { // Varies the time of the call against that of the stop.
			round.Load()
		}
		_, _ = syscall.Read(descriptor, buffer) // Only the entry into the call matters.
	}
}
