# Revocation: a grow-only set on the stores' disks

## Problem
A revocation must reach every region, survive the restart of every node, and cost no call during a join or resume.

## Options
Only the last was built. The others were rejected by reasoning, without measurement.

| Option | Result |
|---|---|
| Ask the ticket store at admission | Puts the store on the join path, and cannot end a playing session. |
| Gossip broadcast | Not durable, and stops at the region's edge. |
| Push to every node, with retry queues | Every sender needs a durable queue per node, and a new node still needs a full copy. |
| Long-poll a per-process log, and merge | One code path serves first start, an empty disk, a healed partition and live updates. |

A cursor names a process instance, so a restart of either side transfers the whole list again. That is about 100 bytes an entry,
and needs no reasoning about whether a disk is old.

## Findings
- Revoking by the hash of the token's text would not work: a holder can re-encode a signature. Entries use the token ID, or the
  hash of the signed part.
- The first log format put the line break only before each entry. The fuzzer's seed of 40 zero bytes, which a crash can leave
  after the file has grown, joined the last acknowledged line and destroyed it. Each write now starts and ends with a line break.

## Starting without a quorum
The first version delayed only `/readyz`, for at most 10 s. The media port ignores readiness, so a starting relay admitted revoked
tokens until its first copy, and for as long as the stores were down. Only the last option was built.

| Option | Result |
|---|---|
| Refuse until two stores answer | A relay that restarts during a store outage is useless, although joins must not need the store. |
| Trust any one store's disk | That store may have been down when the other two confirmed an entry. |
| Keep a file on each relay | Relays would need disks, and the file lacks the entries from the downtime. |
| Copy from nodes that are themselves synchronized | Chosen. The relay merges the reachable stores and 4 random members, and needs one synchronized source among them. |

## A store with an empty or old disk
Any two stores used to count as a quorum. A test confirms an entry on B and C while A is down, stops all nodes, erases or restores B, and starts
A, B and a relay. The relay became synchronized with 0 entries. Only the last option was built.

| Option | Result |
|---|---|
| A store answers no poll until it has caught up | Deadlocks at the first start, and whenever two stores restart. |
| A marker file, written after the first catch-up | Detects an empty disk, and lets a region start cold on two stores. A backup contains the marker, so the old disk still loses the entry. |
| A store counts only after it has copied both peers since its start; all three count in any state | Chosen. It is the ticket store's rule, and the poll response already had the flag. |

The cost: if every node restarts while one store is down, the region admits nobody until that store starts, with an empty directory if need be.
Before, that took two stores down. Neither case can be relaxed safely: A and a restored B have the same disks as in a history without the entry,
and one store alone may have been down at the confirmation. Running relays, and relays that start beside a synchronized node, are unaffected.

A second test found that B could acknowledge and lose its disk before C had the entry, which left a confirmed entry on one disk.
The ticket store uses incarnations for this. Revocations are rare and idempotent, so `Revoke` writes to a quorum twice: one more round trip, and no format change.

## Since then
That cost proved too high. [cold-start](cold-start.md) replaces these rules for relays and gateways, and
[revocation-clocks](revocation-clocks.md) removes the assumption that clocks agree.
