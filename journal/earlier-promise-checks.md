# Earlier promise checks

These precede the registry. [Promise check](promise-check.md) has the latest.

## Problem
The audit and the simulations share their authors' assumptions. A model that wrote none of the code repeated the check with its own
recorder and checker, which are not in the repository and use neither `internal/loadtest` nor the system's counters.

## Method
One region of real processes on loopback: 3 relays of capacity 20, an origin, a gateway, and 3 replicas that lose unsynced writes and take 5 to 40 ms
per fsync. 18 SDK engines, a short join every 0.7 s and 2 WHEP clients watch a 300 kbit/s synthetic show for 90 s, with about 2% loss, 3% of downlink
datagrams up to 4 s late, and network switches. The recorder logs each datagram's header, keys, frames and HTTP statuses, and reads the replicas'
files whenever a ticket or an approval arrives. The checker has its own wire parser.

Faults, in order: relay kill; an empty disk with a relay pause; a replica partition with a relay's uplink partition; an old disk while another replica is
partitioned; two replicas paused; all replicas killed; two empty disks; 50 more viewers, beyond capacity. Further relay kills force resumes during
the store faults. Some tickets go to all three relays at once, and twice more to each within 60 s.

## Results
No violation in either run. On a deliberately corrupted record, the checks of P1 to P5 and of the logs all fail.

| Promise | Evidence | Before the fixes | After |
|---|---|---|---|
| P1 | Ticket windows, each on two disks at receipt, none without a quorum | 278 | 279 |
| P2 | Resume requests of raced tickets | 900 | 714 |
| | Tickets redeemed, each once | 158 | 126 |
| | Resumes answered without a quorum, none approved | 368 | 320 |
| P3 | SRTP and SRTCP packets, WHEP included, with distinct (key, SSRC, index) | 108,477 | 108,168 |
| P4 | Session epochs, each with at most one sender | 389 | 363 |
| | Packets delivered after a higher epoch, none accepted | 128 | 84 |
| P5 | Requests with another token, none, another target or a flipped bit, none approved | 696 | 600 |
| | Replayed restarts, none approved | 74 | 77 |
| | WHEP PATCH and DELETE without the session's token, all refused | 198 | 192 |
| | Deferred answers that were spent, revoked or used with another certificate, none played | 31 | 31 |
| P6 | Approved resumes of one datagram and no check, each answered with media | 98 | 77 |
| | Slowest of 127 first frames | 193 ms | 427 ms |
| P7 | Join attempts during the overload, each with a reply within 27 ms | 276 | 294 |
| | Refusals, each with a retry-after, as had each HTTP 503 | 592 | 512 |
| Revocation | Last media after the call returned, SDK and WHEP | 470 ms | 410 ms |
| | Later resumes, joins and offers, across relay restarts, none admitted | 2,402 | 2,404 |
| Playback | Frames, all intact, in order and decodable; all 18 engines playing at the end | 78,777 | 78,834 |
| Logs | Debug lines without a token, ICE password, ticket secret, SRTP key or key file content | 484 | 505 |

No datagram exceeded 1,232 bytes, and no injected request got more than 3 times its bytes.

Not checked: P6 at 5,000 joins/s, several regions, partitions between relays, ICE-TCP, clock steps, key rotation and a real browser.

## Findings
Reading `relay`, the store's quorum and recovery, `srtp`, `dtls13`, and the ticket and token code found no way to break P1 to P5.

| Finding | Fix |
|---|---|
| A replayed check held a slot without limit (all 37 s tried). So did a replayed unfinished resume or unconfirmed restart. | A check without a new DTLS record counts as silence, so the slot is free after 5 s. Copies of the other two look like retransmissions, and end with the 30 s of consent. |
| `resume_round_trips` took a keepalive for the first media packet, and dropped resumes without media uncounted. | Keepalives do not count, and both cases are in `excluded`. |
| `unanswered_pct` left out every attempt that a hedge canceled, which would hide a relay that ignores requests. | Such an attempt counts if a relay without a fault sent no reply. Shrunk showtime, join-storm and split-ownership runs still give 0%. |
| A relay test failed once in `membership.Join` on port 0, probably because the kernel's TCP port was in use for UDP. | It retries. No test reproduces this. |

Scoring a keepalive-only start as 2 round trips was tried first: 2 of 161 resumes had 2, on starved relays. The link cannot show whether a relay
waits for its parent or for the viewer, and the one-datagram resumes show that it does not wait for the viewer.

`first_frame_ms` and `recovery_ms` follow their definitions. `freeze_pct` also leaves out a host's silence and all the time of a viewer who never recovers, so
read it with `stranded_pct`. `unanswered_pct` still leaves out canceled attempts (11% to 16% in those runs), such as a hedged one at a dead relay.

Open:
- At a load average of 180, the runner's relays (niceness 10) got about 2% of a core each. They sent replies, but 1,038 taps got no frame and 98% of
  attempts had no answer. The run was invalid, and at niceness 0 a run of half the size served every tap. Admission does not measure time in the socket's queue, which may contribute.

A child relay's `NodeProof` signs only the transaction ID, so an observer of the backbone could replay it without limit for handshake priority, though not for media.
Signing the parent's ID and a time was rejected: an older parent would take the new child for a viewer, and a new parent would have to accept the old form anyway.
Each relay now remembers used proofs for 24 hours, which changes no message. A captured proof still gains one handshake per relay per day, or per restart.

## Changes that authors made to their fault tests
| Change | As strict? | Action |
|---|---|---|
| Delayed datagrams extend the session simulation's fault period. | No: the recovery limit also moved, by up to 5 s. Only the final check for leftover state needs the extension (seed 2985; seed 2203 now passes without it). | Only that check waits. Seeds 2,001 to 3,000 pass. |
| The route-change test delivers the packets in flight. | No. With the drop, 100 and 300 ms of extra RTT pass the old limits. At 500 ms, 4 of 10 seeds freeze for about 430 ms and one skips 4 frames. | A second test drops them, with the old limits at 100 and 300 ms. At 500 ms, which the buffer cannot hide, it allows 500 ms. |
| `maxLateness` is 900 ms, between two test limits. | The limits are unchanged, but the pass depends on the seeds: 4 of 200 other seeds exceed the 1.5 s live delay, by up to 96 ms. | Open. 1.5 s is not a bound on slow links. |

## Repeat after the last fixes
Another model that wrote none of the code extended the recorder. A run now takes 155 s, with relays of capacity 24 and 62 excess viewers. About a
third of the SDK and WHEP clients can use only ICE-TCP, without emulated loss. New faults: a host pause, all replica clocks +15 min and +48 h and back,
two relay clocks +15 and -15 min, and the three phases of a key rotation. Raced tickets are replayed after each step, each phase and the loss of two disks.
The checker now follows a session across ID rotations. On a corrupted record, its checks of P1 to P5, generations and logs all fail.

None of four runs had a violation. The table has the two on d92c561; the other two were on 6457c93. The first run retired the key before the clock
steps, so relays could open few of the replayed tickets. The first three had no ID rotation, because no connection refreshed its 10-minute tickets in time.

| Promise | Evidence | Defaults | 4 shards, 20 s tickets |
|---|---|---|---|
| P1 | Ticket windows, each on two disks at receipt | 399 | 645 |
| P2 | Tickets redeemed, each once | 191 | 225 |
| | Resumes answered without a quorum, none approved | 362 | 329 |
| P3 | Packets with distinct (key, SSRC, index) | 174,026 | 172,847 |
| P4 | Session epochs, each with at most one sender | 537 | 570 |
| | Packets delivered after a higher epoch, none accepted | 95 | 78 |
| P5 | Unbound requests and replayed restarts, none approved | 1,211 | 1,216 |
| | Unbound WHEP PATCH and DELETE, all refused | 324 | 330 |
| P6 | Approved resumes of one datagram, each answered with media | 112 | 127 |
| | Slowest of 212 first frames, TCP included | 490 ms | 487 ms |
| P7 | Join attempts during the overload, each with a reply within 77 ms | 294 | 284 |
| | Refusals, each with a retry-after | 433 | 410 |
| Two empty disks | Resumes with an older ticket, none approved | 1,463 | 1,120 |
| | Rotated session IDs, each later resumed | 0 | 18 |
| Clock steps | Replays of raced tickets, all answered `spent` | 399 | 327 |
| Key rotation | Unused tickets of the retired key, none approved or answered | 41 | 41 |
| Revocation | Last media after the call returned | 168 ms | 295 ms |
| | Later resumes, joins and offers, none admitted | 2,648 | 2,646 |
| Playback | Frames, all intact and in order; all 18 engines playing at the end | 127,662 | 127,197 |
| ICE-TCP | Datagrams received, under the same checks | 44,526 | 67,746 |

The datagram size limit, the amplification limit and the absence of secrets in logs also held. Not checked: P6 at 5,000 joins/s, several regions,
partitions between relays, rotation of the root or token key, AES-CM and a real browser.

On 3822dfa, one run of each recorder had no violation: 130 and 214 tickets redeemed, 107,018 and 173,715 packets, slowest first frames of 245 and 490 ms.

### Session ID rotation changed two checks
Both are as strict as before. Without a rotation event, the simulation's P4 checker is unchanged. With one, it requires a resume under the latest ID at
a higher epoch, and one sender under every ID. `TestTicketsOfAnotherGenerationNameAnotherSessionID` still forbids a new generation's ticket for the old ID,
and now also requires `spent` for an old ticket.

With the call of `rotateID` removed, that test fails, but simulation seeds 1 to 2,400 pass (81 rotations without the mutation). So the simulation does
not guard this rule. The load audit ignores the rotation event, so it does not compare accepted epochs across a rotation.

### The WHEP soak's 11 repeated indexes
A key and index cannot repeat there. Keepalives go through the session's one `srtp.Sender`, whose single SRTCP counter only rises, whatever the SSRC.
A peer starts one handshake, pion reports its completion once, and an ICE restart keeps the sender. The load generator identifies a flow by relay and
SSRC and never changes its key, so it did merge a viewer's sessions.

Two WHEP clients opened 15 sessions during host pauses:

| Keepalive SSRC | Keepalives | Repeats by (viewer, relay, SSRC, index) | Repeats by (key, index) |
|---|---|---|---|
| 1, as before | 528 | 354 | 0 |
| Random | 526 | 0 | 0 |

The audit's code is unchanged and still detects a repeat within a session. It would miss two sessions with one key and different SSRCs, as it always would
have for media. All keys in this check were distinct. The soak's own record was not read.

## Repeat with the revocation, host and slot promises
A third model that wrote none of the code added a gateway kill and pause to the recorder, and wrote recorders for the promises made since 4711d8f.
It found two violations on d597652 and fixed them.

### A ticket was redeemed twice after a loss of all three disks
Store simulation seed 7046149, one of 74,149 new seeds, broke P2. An empty replica merged a peer that lacked a redemption, and that peer was then erased too.
The third replica saw three empty disks and drew a generation from its clock, which was not past the old generation. The first replica now saw
only one empty disk, took the higher of its peers' generations, and so revived the old tickets.

An empty replica now merges again until its peers report the same generation. They disagree only after a first start or a loss of two disks, normally for
one 100 ms poll. The fix changes each seed's schedule, so that seed's pass shows nothing. A scripted test reproduces the fault, and a variant of the simulation
with mostly disk losses and clock steps failed on 3 of 50,000 seeds before the fix and on none after it.

### A paused origin ended its own host
When the origin was paused around a host's first frame, `publish` reconnected to another origin. The first one later read its queued packets and started a higher
generation. The live connection got HTTP 410 and the command exited, in 5 of 6 trials.

The origin record now has the offer's time, and only a later offer replaces a host permanently. The command then survived 30 of 30 trials, with 23 such takeovers in the logs.
Keeping the later offer connected was rejected: an origin with a fast clock could then refuse every new host. So an encoder that never reconnects still
loses the show, and the fix needs origins' clocks to agree within about 1 s. `publish` also still exits if its very first handshake fails.

### Results on 7f5eb56
| Promise | Evidence | Defaults | 4 shards, 20 s tickets |
|---|---|---|---|
| P1 | Ticket windows, each on two disks at receipt | 458 | 681 |
| P2 | Tickets redeemed, each once | 174 | 227 |
| | Resumes answered without a quorum, none approved | 360 | 321 |
| P3 | Packets with distinct (key, SSRC, index) | 183,960 | 184,646 |
| P4 | Session epochs, each with at most one sender | 566 | 574 |
| | Packets delivered after a higher epoch, none accepted | 117 | 177 |
| P5 | Unbound requests and replayed restarts, none approved | 1,132 | 1,185 |
| | Unbound WHEP PATCH and DELETE, none accepted | 336 | 330 |
| P6 | Slowest of 226 first frames | 486 ms | 487 ms |
| | Approved resumes whose next datagram was media | 171 | 224 |
| | Others: a keepalive from an idle relay, and media within 12 ms | 3 | 3 |
| P7 | Join attempts during the overload, each with a reply within 31 ms | 225 | 242 |
| Revocation | Last media after the call returned | 215 ms | 265 ms |
| Playback | Frames, all intact, the SDK's in order; all 18 engines playing at the end | 135,036 | 135,446 |

| Promise | Evidence | The same check on 4711d8f |
|---|---|---|
| A revocation survives one empty or old disk | 18 combinations of the store that missed it and the damaged disk, with all nodes restarted and an intact store 2 s late. None of 918 joins and offers was admitted. A valid token played each time. | 295 played |
| A silent WHEP viewer loses its slot and can return | Media to 24 viewers stopped within 5 s, and a new viewer was admitted by 5.3 s. 12 returned and had a frame within 57 ms. 12 returned to a full relay and got none. | All 24 fail |
| Media follows a resume's first reply | Above. | 94 of 214 fail |
| Only a replaced `publish` exits | Both replaced hosts exited. 16 others kept publishing through origin and gateway kills, pauses and standby takeovers. | Not run |

The store simulation passed 250,000 new seeds, from 7,000,001, 8,000,001 and 9,000,001. The session simulation passed 35,800, from 1,200,001 and 1,300,001, and 40,600 others on d597652.
The datagram size limit, the amplification limit and the absence of secrets in logs held. On a corrupted record, the checks of P1 to P5, generations, spent answers and logs all fail.
Not checked: P6 at 5,000 joins/s, several regions, mixed versions, a real browser, root key retirement, ICE-TCP eviction and node proofs.

The checker had three other reports:

- In each run, one or two WHEP clients got 2 or 3 frames twice, after 3 s without feedback. That is the intended restart from the cached keyframe ([WebRTC egress](webrtc-egress.md#outages)).
- A spent deferred answer got packets after its DELETE had failed at the dead gateway. Its ICE credentials had moved the live session, and it got no keys. After a failed DELETE, the
  checker now forbids new keys, a new SSRC and any frame.
- One revoked resume seemed approved. Its own reply was `revoked`; the other datagrams came from a second test cluster, to a reused port. The runs in the tables ran one at a time.

### Two reviewed changes
ad8b351 leaves the audit as strict: an earlier session's TCP packets are still captured and counted before the drop, and its test fails without the drop. The emulated
WHEP player now reconnects sooner, so recovery tails from before and after it are not comparable.

20ccf05 only swaps the first two relays with room, after token verification, so it cannot affect admission or P5. A player still returns to its last relay if the next one is in the gateway's failure table.

## Review of 7f5eb56, 0784bd1 and 7f83a92
A fourth model that wrote none of the code reviewed these fixes, and ran the same recorder and checker on 9291f85 with new seeds. It found no violation of P1 to P7
by the current code. The mixed run had the origin, one relay and one replica from 4711d8f.

| Promise | Evidence | Defaults | 4 shards, 20 s tickets | The same, mixed |
|---|---|---|---|---|
| P1 | Ticket windows, each on two disks at receipt | 417 | 694 | 671 |
| P2 | Tickets redeemed, each once | 144 | 175 | 205 |
| | Resumes answered without a quorum, none approved | 334 | 350 | 340 |
| P3 | Packets with distinct (key, SSRC, index) | 183,933 | 184,363 | 184,318 |
| P4 | Session epochs, each with at most one sender | 509 | 555 | 554 |
| | Packets delivered after a higher epoch, none accepted | 59 | 122 | 130 |
| P5 | Unbound requests and replayed restarts, none approved | 1,212 | 1,205 | 1,253 |
| P6 | Slowest of 226 first frames | 486 ms | 490 ms | 484 ms |
| P7 | Join attempts during the overload, each with a reply within 40 ms | 277 | 261 | 282 |
| Revocation | Last media after the call returned | 213 ms | 219 ms | 253 ms |

The checker had two reports, both known. In each run, one WHEP client restarted from the cached keyframe after 2 s without feedback. In the mixed run, the datagram
after a resume's first reply was not media 28 times, always from the older relay. On a corrupted record, the checks of P1 to P5 fail.

The session simulation passed 10,800 seeds, from 2,100,001 and 2,200,001. The store simulation passed 30,000 from 11,000,001, and its disk-loss variant 100,000 from
12,000,001, in batches of 1,000. As one process, that range exceeded timeouts of 400 and 280 s, for an unknown reason. Not checked: P6 at 5,000 joins/s, several regions and a real browser.

| Fix | Result | Remaining cost |
|---|---|---|
| Store recovery | All 343 combinations of empty, running and restarted replicas in three generations recovered within 710 ms of virtual time, on 20 seeds each. | If the two peers disagree and are partitioned from each other, there is no quorum until they reconnect, and the empty replica repeats its merge without a delay. Before the fix, it voted. |
| Host replacement | All 14 host faults had the expected result. | An older relay drops the offer time from the records that it forwards. The new `publish` then exited in 5 of 8 origin pauses, 2 of them with both origins upgraded. The older command survived 6 of 6, so all relays must be upgraded first. |
| Late timers | SDK freeze over 10 stress links, with 60 viewers each, moved by under 0.02 points at wake intervals of 2 and 6 ms. | WHEP viewers on 1.2 Mbit/s with an 8 kB buffer get 5% fewer frames at those intervals, and twice as many at 20 ms (30 seeds). Five other links moved by under 1% at 2 and 6 ms. |

## Repeat with passes, credits and relay links
A fifth model that wrote none of the code read the new access code, and wrote a new recorder and checker. Reading found two violations, and the recordings none.

| Finding | Fix | Test, which failed before |
|---|---|---|
| A truncated Update with the leave flag validated a resume's path, but neither confirmed nor closed it. A session then had two connections without a byte limit, for up to 5 s per ticket. | `ParseUpdate` returns no flags with an error. | `TestMalformedUpdateWithTheLeaveFlagKeepsOnlyOneEpoch` |
| A join with a pass that withheld its Hello got media for up to 5 s after a revocation, because the shard checks only open sessions. | Early media checks the pass's revocations every 250 ms. | `TestRevocationEndsEarlyMedia` |

By design, modified clients can share one pass and repeat unfinished joins, outside the session limit. The guarantees now say so.

### Method
Real processes run in a private network namespace: 4 relays of capacity 90 with 2 shards, an origin, a gateway, and 3 replicas that lose unsynced writes. A packet socket
captures every UDP datagram, those between relays included, and the checker has its own parser. The recorder uses `loadtest/forge` to build requests and `loadtest/nodenet`
for partitions, but neither the audit nor any counter. For 100 s, 160 SDK engines watch a 200 kbit/s show, with 2% loss, 2% of datagrams up to 3 s late, and network switches.
Three quarters have a pass. Short joins, browser-style pass joins, bad passes, revoked viewers, and clients that race tickets and keep every epoch alive run throughout.

Faults, in order: relay kill; an empty disk with a relay pause; an isolated relay; an old disk with a partitioned replica; two replicas paused; origin kill; a revocation while a
relay is down, then a cold start without stores; a cold start without one store; two empty disks; 250 excess viewers; relay kill.

### Results
| Promise | Evidence | cc3311d | 8e036dd |
|---|---|---|---|
| P1 | Ticket windows, each on two disks at receipt (one, within 0.5 s of an erasure) | 1,612 | 1,593 |
| P2 | Tickets redeemed, each once | 353 | 349 |
| | Resumes answered without a quorum, none approved | 758 | 727 |
| P3 | SDK packets with distinct indexes, under distinct keys | 706,173 | 712,658 |
| | The same in browser-style pass joins | 30,323 | 31,284 |
| | Relay link packets with distinct indexes, counted on both sides of a proxy. No two links shared a hello's random. | 38,114 | 38,841 |
| P4 | Session epochs, each with one sender | 1,956 | 1,950 |
| | Packets delivered after a higher epoch, none accepted | 172 | 169 |
| P5 | Unbound resumes and restarts, none approved | 332 | 332 |
| P7 | Joins during the overload, each answered within 85 ms | 755 | 826 |
| | Refusals, each with a retry-after | 6,084 | 6,191 |
| Highest epoch | Longest time for which two epochs answered checks | 3.7 s | 3.5 s |
| Passes | Damaged, expired, for another show, without the secret or with another certificate; no media | 885 | 885 |
| Credits | Datagrams to unvalidated paths, each within the budget | 30,641 | 30,660 |
| | Credits to 24 joins from one address that never validate, 2 at each relay | 8 | 8 |
| Revocation | Last media after the call returned | 306 ms | 398 ms |
| | Later joins and resumes, through both cold starts, none admitted | 2,826 | 2,826 |
| Ended show | Packets to viewers with fresh tokens, none with a frame | 2,788 | 2,716 |
| Cold start | Until all 160 viewers had new video, without stores and with two | 4.1, 2.8 s | 2.6, 2.9 s |
| Playback | Frames, all intact, in order and decodable; all 160 engines playing at the end | 496,869 | 506,959 |

The datagram size limit and the absence of secrets in logs held. Every kind of check fails on a corrupted record. An earlier run on e3b388b had no violation either, after
a fix of the checker, which had taken the proxies' gossip for viewers' packets. The session simulations passed 500 new seeds from 5,100,001.

In the last run, 220 of 223 resumed paths had media without a further round trip. The other 3 waited over 245 ms for the store during the old disk's recovery, and were not traced further.
Not checked: P6 at 5,000 joins/s, several regions, TCP, WHEP with signalling, a real browser, clock steps, key rotation, prepared shows, and the relay links' keys themselves.

### Changed tests
The scenario files that came with the design are unchanged.

| Change | As strict? | Action |
|---|---|---|
| The 1 s delay limit applied from 18 s instead of 5 or 12 s. | No. The design allows one skip, so it does not require this. A skip in the player (`MaxExcess` 450 ms) still misses the old limit on 6 seeds, and fails 3 other tests. A skip in the sender misses the goal for settled playback ([playback](playback.md#join)). | The 3 links with room have the old limit again. On the others, each frame's delay must have fallen by 9% of the time since the first. Open: that is still weaker, with up to 2 s of delay at 5 s. |
| The checks of the 500 ms buffer cap are gone. | The design replaces that cap with a buffer of 800 ms. | None. |
| In the test of an old store disk, the relay had its own copy, so the stores did not matter. | No. But the old rule, to wait for the third store without a limit, contradicts a cold start on two non-empty stores. | The old case is back: a relay without a copy waits for a store that is 500 ms late. Neither store may count itself as synchronized. The guarantees name the remaining case. |
| A Finished with the leave flag keeps the earlier epoch. | Only if the new connection always closes. It did not. | The first finding above. |
| The amplification checks allow one credit per matching proof, and joins take one round trip fewer. | Both follow from the design. | None. |
| The session simulation's seeds have new workloads. | Its recovery limit is unchanged, and its faults are a superset. | The new seeds above. |
| The SRTP allocation test covers only GCM. | No, but it tests no fault. | Open: nothing bounds the allocations of AES-CM. |
| The browser's drain test first waits for the new session. | It had no time limit, and still requires video afterwards. | None. |

## Review of three test changes, Prepare, deferred placement and the ingest bridge
A sixth model that wrote none of these changes read them. It made no recording.

| Change | As strict? |
|---|---|
| The cascade's simulated session has its own goroutine and keepalives (61bb8c1). | Yes. No limit, fault or assertion changed. The first frame still takes two round trips, the 50 ms interval is the real link's, and an unreachable parent delivers no keepalive. |
| The old store disk (cc3311d). | Yes, against b3634df: the relay has no copy and must wait the same 500 ms, and the stores are now checked too. One exception: the case is skipped if starting its nodes takes over 1 s, that wait included. |
| `checkCatchUp` (cc3311d). | Stricter than the test that it replaced, but **weaker than b3634df**. On the links that use it, the 1 s limit is unconditional only from 18 s after the join, instead of from 5 or 12 s. The earlier limit also rises with the first frame's age. This remains open. |

| Code | Result |
|---|---|
| Prepared connections | No way was found around a revocation, a show's end or the capacity. They cannot restart, get tickets or become sessions. They are outside the session limit, so one token can get every keyframe of the lowest rendition, and fill a relay's prepared slots. The guarantees now say so. |
| Deferred placement | It only sends a redirect notice to an open session. The move is an ordinary resume, with all its checks. |
| Ingest bridge | It admits nothing itself, and stops when the gateway refuses a reconnection's token. But a host with a valid token could end the process, and so all its shows: an H.265 configuration in an H.264 track made the RTMP library panic. That now ends only its connection (`TestRTMPCodecChangeReturnsAnError`). |

`TestReplayFromAnotherAddressDivertsNothing` once hung. Its harness started the shard's timer wheel at the real time, later than the virtual clock, so timers before that start
expired at once. A delay of 50 ms between the two reproduces the hang, and none occurs since cf1e573 gave both the same start. A relay has one monotonic clock, and was not affected.

The audit once reported every resume, and half of the tickets, as granted before their quorum. The machine's wall clock was gaining 5 ms per second on its monotonic clock,
and the audit compared the stores' wall times with the viewers' monotonic offsets. The runner now samples that drift every 100 ms, and the audit applies the larger of
the two samples around each observation. With a constant drift, the check is unchanged. A second reader found it as strict, to within the drift of one sample interval.

## Restored limits, and two more test changes
A model that wrote neither of the last two changes read them.

| Change | As strict? | Action |
|---|---|---|
| `checkCatchUp` | No, as above. | Removed. Both tests require 1 s from 5 s after the join on every link. The time in the buffer is asserted again, at 1 s: the 800 ms target and the 200 ms that a join may leave. It was 500 ms with 0.1.0's buffer. |
| `TestMobilePlayerPrepares` resets the frame count before it waits (e433fc6). | Stricter. Before, frames from before the pause met the wait, and two players raced for one slot. It hides no fault. | The test never checked that `Pause` frees the slot. It does now. |
| `TestSlowLossyUplinkPlays` checks from 15 s. | It was new, and weak: a first frame after 15 s, or a freeze across that time, passed. | It requires the first frame within 6 s, and no freeze or skip from 10 s. |

That test also hid how slow such a join is. With 8 kB buffers the first frame takes 3.5 to 5 s, and with 200 kB the first 6 s have freezes of about 1 s.
Of 20 other seeds, one has its first frame after 8 s, and one never settles, as in 0.2.0: its restarts and probes keep the uplink full. That is open.

## Repeat with overload control, the subject's limit, durable cues and webhooks
A model that wrote none of the changes since 0.2.0 wrote a new recorder, and a checker that uses only Go's standard library. It found no violation.

### Method
Real processes run on loopback for 111 s: 3 relays of capacity 55 with 2 shards and a session limit of 1, an origin, 2 gateways, and 3 replicas that lose unsynced writes.
54 SDK engines watch a 200 kbit/s show, with 2% loss, 1.7% of datagrams up to 3 s late, and network switches. Short joins, raced tickets, bad passes, revoked
viewers, shared tokens and cue posts run beside them. The recorder keeps each datagram of those engines and requests, and reads the replicas' files at each ticket and approval.
It uses the project's code to build requests, to read those files and to verify synthetic frames.

Faults, in order: relay kill; an empty disk with a relay pause; two replicas paused with a relay kill; all relays stopped for 144 ms of every 150 ms, for 14 s;
130 excess viewers; an origin kill while the backend refuses webhooks; a kill of all nodes.

### Results
| Promise | Evidence | 1a5ccc2 | c50de84 |
|---|---|---|---|
| P1 | Ticket windows, each on two disks at receipt (one may do within 0.5 s of the erasure) | 792 | 819 |
| P2 | Tickets redeemed, each once | 394 | 446 |
| | Answers to resumes without a quorum, none an approval | 159 | 160 |
| P3 | SRTP and SRTCP packets with distinct indexes, under distinct keys | 298,628 | 305,851 |
| P4 | Session epochs, each with one sender | 890 | 917 |
| | Packets that reached the socket after a higher epoch, none accepted | 549 | 1,525 |
| P5 | Unbound resumes and restarts with their answers, no approval or media | 546 | 558 |
| P6 | Slowest of 53 first frames outside faults | 91 ms | 69 ms |
| | Resumes of one datagram outside faults, each answered with media | 53 | 50 |
| P7 | Slowest answer to 606 joins beyond capacity | 455 ms | 43 ms |
| | Slowest answer to 249 and 203 joins under the CPU limit | 1,273 ms | 875 ms |
| | Refusals, each with a retry-after | 1,584 | 1,299 |
| New AES-GCM code, pooled buffers | SRTP packets, each opened by `crypto/cipher` | 266,701 | 273,326 |
| New HMAC code | Responses, each with the integrity that `crypto/hmac` computes | 17,377 | 16,693 |
| Bundled epoch messages | Longest time for which two epochs answered checks, in 43 sessions | 519 ms | 788 ms |
| Session limit | Streams of 8 viewers who rejoin every 7 s: in the first 20 s, and later | 3.9, 1.0 | 4.0, 1.0 |
| | The same for 4 viewers who each resume 4 sessions in turn | 2.0, 0.3 | 2.2, 0.4 |
| | Of 132 padded joins that never finish, those with media, each under 72 kB | 12 | 12 |
| Passes | Attempts with a bad or revoked pass, or with a pass beside another identity's unsigned token; no session | 495 | 426 |
| Revocation | Last media after the call returned, also where a pass stood for the token's signature | 427 ms | 232 ms |
| Cues | Confirmed cues, each fired once and in order by all 5 viewers, one of whom joined after the restart. Other data under the same ID got 409. | 50 | 52 |
| Webhooks | Refused requests, whose events all arrived after the restart, with equal bodies | 16 | 16 |
| Playback | Frames, all equal between viewers, in order and decodable; all 54 engines playing at the end | 202,113 | 208,310 |

The datagram size limit, the factor of 3 without a proof, and the absence of secrets in logs held. On a corrupted record, 34 of 39 checks fail. The other five look for
something missing, and the corruption removes nothing. A subject's 24 s of excess start again whenever its counting relay changes, which the guarantees now say.

Under the CPU limit the relays sent overload hints, and the 54 viewers still got 53 or 54 streams. So this load is too small to test steps 2 to 5 of an overload. Also not checked:
P6 at 5,000 joins/s, several regions, partitions, links between relays, TCP, WHEP, the size of credits, and the AVX2 code, because the machine has AVX-512.

### Changed safety checks
| Change | As strict? | Action |
|---|---|---|
| Late bytes at a reused NAT port count against the former owner. | Yes. They must match its transaction or connection, and its bound still applies. Unclaimed bytes count against the present owner. | None. |
| A second round trip is left out if the generator's socket dropped a datagram meanwhile. | **No.** Many viewers share a socket, drops are likeliest in a herd, and any number of resumes could be left out. | Beyond 5% of the samples, the run is `partial`. |
| The speed limits, one key per connection and direction, the pinned relay's count, clock bounds per 2 s, and alternates that include dead relays | Stricter. The scorer's test still has a case on each side of every changed limit. | None. |
| Background viewers | For P1 to P5, yes: their packets are captured as before. For playback, no, as intended: only the full viewers show a stall, and a background viewer counts as served throughout. | None. The relays' traffic agrees within 1%, but they get 18% to 33% fewer resumes. |

### Changed tests
| Change | As strict? | Action |
|---|---|---|
| The full uplink's test moved to the overload controller. | **No.** It lost the number of moves and the recovery within 10 s. | `TestFullUplinkMovesViewersOnlyUntilItsCongestionEnds` |
| Five tests of 0.1.0's child relays went with that code. | Four, yes. The fifth was the only test of where a new child's audio starts, which links still use. | It is back in `internal/media`, and fails without that rule. |
| The player's waits of 8 to 12 s became 16 s. | The 5% cap requires it after an outage of 1.5 s, where 14 s fails. The skip test needs only 10 s. | That test waits 10 s. |
| An address gets one more unvalidated credit for each validation. | **No**, but it is a documented change of the product. The session simulation's bound is unchanged, and an address that never validates still gets 2 a minute. | None. |
| The revocation fault tests use a test entry in `cluster/replicated`. | Yes. Faults, timing and assertions are the same, and the tests of kinds and expiry still use real entries. | None. |
| The webhook fixture's gateways share one show log. | The assertions are the same, but it cannot show a lag between two copies. | The recording above has separate gateways. |
| Two cue tests and the shopping show expect every unexpired cue. | Stricter, as is the comparison of repeated webhooks. | None. |
| `TestSlowLinkRecoversAtARelayThatPollsLate` had its limits raised after its first run. | It still detects its fault: on 3 seed sets, 40% recover late without the fix and 4% to 8% with it, against a limit of 16%. Its second limit passes either way. | None. |
| The two new ingest fault tests changed after failures. | Their failing versions were never committed, so only the result was read. The checks can fail, but allow 15% of each second to be missing. | None. |
| The rolling upgrade starts from 0.2.0. | Yes for the supported upgrade, and it has viewers and hosts of both releases. | None. |
| The sharing tests, the status page, the tree depth's guard against cycles, the link simulation, `TestSlowLossyUplinkPlays` | Yes. The existing cases have the same seeds, and the same or lower limits. | None. |
| The two wake interval tests went with their mechanism. | Not comparable. New tests cover precise timers. | None. |
| On more than 16 shared cores, the load tool runs relays under `SCHED_IDLE`, not at niceness 10. | Yes. Limits and validity rules are unchanged, and the relays get less CPU priority. As with niceness, a starved relay's lateness counts against the product. | None. |

The recording and its checks passed again on de8c9e6.

`TestSDKRequestsAreBoundToTheToken` failed once, because the SDK correctly sent a second resume past a slow relay. It now redeems the ticket itself. That shows directly
that the wrong token left it unspent, so a reader who had not written the change judged it as strict.

## Test and generator changes after 89a4d2d

A model that had written none of these changes read each one.

| Change | As strict? |
|---|---|
| The ingest token test also pauses the origin for 1.5 s. | Stricter. No step was removed. |
| The generator's lookahead also covers an SDK's join. | Yes. No event runs before its time, and a late uplink packet or any delay that reaches the client still counts as lag, under the same limit. A worker's delay within the lookahead no longer reaches a join or counts as its lag. So first-frame times and lag are comparable only between runs of one generator. |
| Above 16 cores, the generator's workers are pinned beside pinned relays. | Yes. Workload, limits and validity rules are unchanged. |
| A viewer must leave a relay without media in 1.5 s, not 3 s, and without a stall event. | The case is stricter, but no longer reached the stall detector: the package passed with that move disabled. A new test has the old limit and assertions, with the early probes lost. |
| The load tool's WHEP player has a new jitter buffer, follows the playout delay extension and accepts redundant audio. | **Not comparable.** The scorer and limits are unchanged, but this is another client. Its video delay never shrinks, and it stretches audio by 4%, which is always below the scorer's limit of 5.5%. A gain from it is no gain of the relay, and says nothing about a browser until one is measured. |
| The fleet simulation's playback check also records its margins. | Yes. The condition is equivalent, and it now reports every violation of a viewer. |
| A relay with pauses of 70 ms and 13 times more busy time than CPU time is now expected to restore its viewers. | One expectation is reversed, as an intended change of the product. A new case with a quota's ratio of 1.5 keeps the old one, and fails without the quota rule. |
| The speed swing test shares a helper with a random one. | Yes. Its inputs and assertion are the same. |
| `TestRetryAfterGrowsWithOverload` sends 1,000 joins, not 1,000 copies of one. | Yes. The assertion is the same. The jitter is now the lowest, and the highest could not grow fivefold under the cap of 6.5 s, which has its own test. |
| Above 16 cores, pinned workers and niceness 10 replace `SCHED_IDLE`. | Yes. Workload, limits and validity rules are unchanged. Relays get more priority, so a gain against a run under `SCHED_IDLE` is partly the load tool's. |
| The test of held repairs also has an audio case. | Stricter. |
| The audit's mutant for passes overwrites the result, not one condition. | Yes. It still accepts every pass, and the same check must fail. |
| A relay under a quota's waits must now be degraded after 3 s, and restored after 4 s. | **No** for that case, which is an intended change of the product. The other cases are stricter: they must be restored after 3 s, not 4. |

## Repeat with padded batches and dropped requests
A model that had written none of the code extended the last recorder. P1 to P5 held in every run. **P7 fails when relays have almost no CPU time.**

### Method
The *standard* run has the same workload and faults as before. Its checker now also parses the decrypted payloads.

The *deep* run adds the demo show, with audio, from second 33 to about 67: 40 SDK engines, 4 WHEP clients with 3% loss, and 3 `watch` commands each of 0.1.0 and 0.2.0.
Further viewers restart from an address that they never validate. The CPU limit's first 5 s are the same. Each relay then runs for about 1 ms in 145 ms, and in the last 3 s for 1 ms in 850 ms.

### Results on 2bba845
| Promise | Evidence | Standard | Deep |
|---|---|---|---|
| P1 | Ticket windows, each on two disks at receipt | 761 | 749 |
| P2 | Tickets redeemed, each once | 395 | 376 |
| | Answers to resumes without a quorum, none an approval | 142 | 136 |
| P3 | SRTP and SRTCP packets with distinct indexes, WHEP included | 301,283 | 420,612 |
| P4 | Session epochs, each with one sender | 850 | 843 |
| | Packets that reached the socket after a higher epoch, none accepted | 129 | 723 |
| P5 | Unbound requests with their answers, no approval or media | 558 | 510 |
| P6 | Slowest of 53 first frames outside faults | 21 ms | 17 ms |
| | Resumes of one datagram outside faults, each answered with media | 52 | 59 |
| P7 | Unanswered joins beyond the slots | 0 of 580 | 0 of 867 |
| | Unanswered joins under the CPU limit | 0 of 156 | **69 of 874** |
| | Slowest answer under the CPU limit | 560 ms | 4,121 ms |
| | Refusals, each with a retry-after of at most 6.5 s | 1,305 | 6,414 |
| | Answers to the copies of a refused join, none an approval | 408 | 1,937 |
| Pooled buffers | Padded packets, each with only zeros as padding | 11,323 | 78,801 |
| Amplification | Unvalidated restarts around the overload, each within a factor of 3 | | 10 |
| Playback | Frames, all equal between viewers and in order | 207,306 | 268,810 |
| | Viewers with 90% of their audio and video frames from second 63 to 66 | | 40 of 40 |
| Older SDKs | NAL units, all intact. All 6 viewers played again after the overload. | | 3,703 |
| WHEP | Audio frames, all intact, with 3,082 RED packets | | 3,440 |

The earlier checks of passes, revocations, the session limit, cues, webhooks and logs held in both. The standard run also passed on e1f1f0f and a27f036.
On a corrupted deep record, 45 of 53 checks fail. The check of a refused join's copies fails on 89a4d2d.

One more check failed in the deep run: two older SDKs had no video from second 41 to 43. The check assumes step 1 there, but two of the three relays were already at step 5, which suspends video.
It passed in the three other deep runs of the new code.

Not checked: P6 at 5,000 joins/s, several regions, partitions, a full uplink, TCP, a real browser, and the older SDKs' audio.

### Dropped requests cost answers after long pauses
Two deep runs of each commit, all four at once on one machine:

| | 89a4d2d | 2bba845 |
|---|---|---|
| Unanswered joins of the first 11 s | 0 of 454; 1 of 455 | 3 of 575; 3 of 432 |
| Of the last 3 s, with pauses of 850 ms | 9 of 132; 7 of 156 | 32 of 150; 40 of 153 |

Such pauses keep the queue above the 800 ms at which requests are dropped. The older code answered them up to 4 s late, which counts as an answer here.
The drops were part of the [fix for a collapse under a CPU quota](deep-overload.md). Joins and resumes were [later exempted](#repeat-with-stale-joins-and-resumes-answered).

### Defects of the recorder
- In the first run, on f4a8b8f, the show did not return after the kill of all nodes, and its publisher logged nothing more. The recorder had started it with `Pdeathsig` from an unlocked thread, which a node's
  supervisor can later lock and end. In 10 kills of all nodes, 2 of 16 publishers that were started so got SIGKILL. 16 others on their own threads reconnected all 160 times. The recorder now keeps the thread, and checks for an early exit.
- The first deep run merged the webhooks of its two shows. Each show's history is now checked by itself.

## Repeat with stale joins and resumes answered
A model that had written none of the code ran the unchanged recorder on 97f287a, once in each variant, on a shared 8-core machine.
The standard run passed all 45 checks. **The deep run still fails P7**, with 3 unanswered joins, and passed its other 52 checks.

| Promise | Evidence | Standard | Deep |
|---|---|---|---|
| P1 | Ticket windows, each on two disks at receipt | 738 | 779 |
| P2 | Tickets redeemed, each once | 366 | 352 |
| | Answers to resumes without a quorum, none an approval | 139 | 155 |
| P3 | SRTP and SRTCP packets with distinct indexes, WHEP included | 302,808 | 507,147 |
| P4 | Session epochs, each with one sender | 831 | 889 |
| | Packets that reached the socket after a higher epoch, none accepted | 72 | 1,177 |
| P5 | Unbound requests with their answers, no approval or media | 564 | 540 |
| P6 | Slowest of 53 first frames outside faults | 7 ms | 13 ms |
| | Resumes of one datagram outside faults, each answered with media | 56 | 55 |
| P7 | Unanswered joins beyond the slots | 0 of 561 | 0 of 843 |
| | Unanswered joins under the CPU limit | 0 of 157 | **3 of 651** |
| | Slowest answer under the CPU limit | 303 ms | 3,306 ms |
| | Refusals, each with a retry-after of at most 6.5 s | 1,210 | 5,489 |
| Playback | Frames, all equal between viewers and in order | 208,565 | 302,219 |

The 3 joins were among the 169 of the last 3 s, with pauses of 850 ms, when viewers got about a third of their audio. Their sockets stayed open for about 2 s, so a later answer is not recorded.
That is 0.5% of the joins under the CPU limit, against 5 to 8% on 2bba845 and 1.3 to 1.5% on 89a4d2d. It is one run, and the earlier ones ran several at once, so it shows no gain over 89a4d2d.

The P7 checks count unanswered joins, not unanswered resumes. The previous repeat's other omissions also apply.

### Review of the change
- Reading found no defect in P2 or P4. A late approval still needs a quorum, and each completed resume ends the pending ones of lower epochs.
- Stale joins and resumes cannot starve the polls. Each counts as a handled datagram, so a batch of them ends the extra reads, and a backlog refuses new ones. Their refusals do take CPU time from media.
- **An unneeded resume can delay the next recovery.** While its target is silent, the next resume waits up to 300 ms for it, and no speculative resume starts.
  That was so before, but such a resume now lasts until it is 3 s old. This is not fixed.

In the SDK's simulation, the target of an optional move went silent, and the viewer's relay crashed 2.2 s after its notice. One run each, on a link without loss:

| Round trip | 40 ms | 150 ms | 300 ms |
|---|---|---|---|
| Crash to new connection, before | 356 ms | 446 ms | 753 ms |
| With 97f287a | 605 ms | 822 ms | 1,113 ms |

With the crash at 1.7 s, both versions were delayed. From 2.8 s, neither was.
