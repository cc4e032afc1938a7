package processors

import "time"

// ReadCPUTime returns 0: WebAssembly has no CPU clock, and runs only simulations.
func ReadCPUTime() time.Duration { return 0 }
