// Package hugepages moves a process's memory to transparent huge pages. A relay touches the state of many viewers and
// shows once per wake-up, and in a virtual machine each TLB miss walks two page tables. See journal/show-cost.md.
package hugepages

import "sync/atomic"

var newSessionCount atomic.Uint64

// CountNewSession records a join or a resume. CollapseMemory waits while those are frequent.
func CountNewSession() { newSessionCount.Add(1) }
