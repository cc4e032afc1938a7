// Command sendpath measures the CPU time per datagram of each Linux transmit interface.
// See README.md and journal/send-path.md.
package main

import (
	"flag"
	"fmt"
	"os"
	"time"
)

func main() {
	duration := flag.Duration("duration", 150*time.Millisecond, "duration of each sample")
	roundCount := flag.Int("rounds", 3, "samples of each variant")
	flag.Parse()
	if *duration <= 0 || *roundCount <= 0 {
		fmt.Fprintf(os.Stderr, "sendpath: -duration (%v) and -rounds (%d) must be positive\n", *duration, *roundCount)
		os.Exit(2)
	}
	variants, err := runExperiment(*roundCount, *duration)
	if err != nil {
		fmt.Fprintln(os.Stderr, "sendpath:", err)
		os.Exit(1)
	}
	fmt.Print(formatReport(variants))
}
