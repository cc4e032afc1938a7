# Questions for separate machines

Written before the run. Two questions remain after the runs on one 32-core machine.

1. **Does an acknowledged redemption survive real power loss?** The simulation and `store_kill` model the loss of unsynced
   writes inside the process, so they cannot catch a missing directory sync or a wrong system call. One machine answers it: with all
   three replicas on one disk, a single cut hits the whole quorum, which is the worst case.
2. **Does capacity grow linearly once relays share no kernel?** The machines at hand exchange packets through user-space tunnels that
   carry a few hundred Mbit/s at an MTU of 1,500 bytes, or about 100 viewers a machine. A run would measure the tunnels, so it is
   skipped. The question stays open until there are machines with real network cards.

## Result of the power cuts
`experiments/powerloss` redeems tickets from 256 goroutines and logs each acknowledgement to another disk. The virtual machine's data
disk then dropped its unsynced writes while all processes were killed. After a restart, each logged ticket must be spent and its successor valid.

| | Acknowledged | Lost |
|---|---|---|
| Three cuts | 34,664; 70,261; 55,040 | 0 |
| One cut, with the log's fsync removed from the source | 226,645 | 226,645 |

The cut tears no 4 KiB block, and any fsync also saves all directory changes there. So, against the hope above, it cannot catch a missing directory sync.
