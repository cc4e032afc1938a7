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

## Limits
Relays follow only their own region's stores. With all three down, a region keeps its known entries and learns no new ones, and a
relay that restarts meanwhile has none. It serves anyway, because playback must survive the loss of the store.
