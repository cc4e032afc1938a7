# Cold start: revocations on every disk

## Problem
A relay admitted nobody until it had copied all three stores or a running node. So a region that restarted with one store down had no video,
although P2 promises a full handshake. [revocation](revocation.md) had accepted that cost, to stay safe with one store restored from a backup.

Restarting only the relays and stores took 15 s. The gateway had the revocations, but the new relays answered its probes under their old names, so it
did not contact them as seeds, and they did not learn of it.

## Options
Only the chosen ones were built.

| Option | Result |
|---|---|
| Admit with an empty list after a timeout | Lets revoked viewers in. |
| Trust any one store | It may have been down at the confirmation. |
| Trust two stores with complete logs | Chosen. A marker file makes an empty or repaired log count for nothing until it has been synchronized. The marker means *incomplete*, so logs of 0.1.0 count. |
| A copy on each relay's and gateway's disk | Chosen. It was rejected before because a copy lacks the entries of its downtime. Merging the copies of all reachable nodes removes most of that. |
| Ask the other regions | Chosen, as more sources of the same round. |

- **Polling alone leaves a window.** All nodes can stop after the stores confirm and before a relay's poll returns. So `Revoke` also sends the entry to every member, and waits up to 1 s for
  their fsyncs. That is one more call per member and revocation.
- **A sample inherits gaps.** With one current list among 15, four random sources miss it 73% of the time. A starting node now asks all members. A 64-bit digest of the set
  makes the answer empty when both lists are equal. Nodes without a quorum keep asking four random sources each second, so running nodes close their gaps too.
- **A member enforces before it saves,** unlike a store. Otherwise a full disk would stop revocations.
- **The default directory** must work with the configuration files of 0.1.0. A cache or temporary directory would be shared by unrelated clusters, and erased at boot.
  The Kubernetes pods had no writable path: relays now have an `emptyDir`, and gateways a volume, because a `hostPath` belongs to root.

## Results
`liverelay dev` on a shared 8-core machine, one run each. All relays and stores are killed, and restart with one store left down. The time is from the restart to
video at a playing and at a new SDK viewer, before gossip learned to find restarted seeds.

| Downtime | b3634df | Now |
|---|---|---|
| 0.1 s | 15.1 s | 2.0 s |
| 3 s | 11.1 s | 2.1 s |
| 8 s | 4.1 s | 2.1 s |

With the gateway restarted too, and one, two or three stores down, the first frame took 2.1, 4.0 and 3.1 s. Of that, 1.5 s is the wait for other copies.

## Limits
A relay serves without an entry if it was down at the confirmation and reaches no node that has it, until it reaches one. So does a relay without a copy
that finds only two stores, of which one missed the entry and the other was restored from a backup. No node can tell either case from a history without the entry.
