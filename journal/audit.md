# Audit and metrics: evidence that can fail

## Problem

Zero violations can mean a correct system, a blind check or a run without evidence. The report prints the amount of evidence beside each count, and two kinds of test show that the checks see.

## Options for breaking the system

| Option | Result |
|---|---|
| Switches in the binary | Not built: a setting that breaks a promise would ship. |
| Edited records | Kept as unit tests. They take milliseconds, but do not show that the generator records the evidence. |
| Source mutations through `go build -overlay` | Kept. 26 to 40 s each on a busy machine, so the default test uses two builds, and `-each-mutation` runs them alone. |

Each mutation alone, in a 12 s run with 120 viewers:

| Mutation | Violations |
|---|---|
| None | none |
| The relay ignores a failed issue | 29 `ticket_issued_without_quorum` |
| A replica grants an equal epoch | 16 `ticket_redeemed_twice`, 16 `two_senders_in_epoch` |
| The relay resumes without a quorum | 28 `resume_without_quorum`, 5 `ticket_redeemed_twice`, 5 `two_senders_in_epoch` |
| A stream repeats its first index | 236 `srtp_key_index_reuse` |
| The SDK keeps old keys | 6 `old_epoch_packet_accepted` |
| Key derivation omits the token | 12 `unbound_request_accepted`, of 12 requests |

Wrong guess: the test first expected only `resume_without_quorum` from the unchecked resume, and failed. The audit was right, because two relays then approve one ticket during the partition. That mutation has a build of its own, or its double redemptions would hide an audit that misses those of a defective store.

## Choices where a definition allows two readings

- An approval is recorded before emulated loss, so a double redemption counts even if no client received it. For the same reason `stale_send_ms` starts at the approval.
- The audit allows no clock tolerance between an fsync and the packet that depends on it.
- A required criterion without samples makes the run partial. Otherwise a run in which nobody played would pass its freeze limit.
- Percentages of affected viewers count each viewer once, by its worst event. Per event, repeated harmless flaps would dilute them.
- Probes are left out of `freeze_pct`. They are 98% of the taps in showtime, and would pull the mean to zero.
- `egress_ratio` divides by frame bytes, so RTP headers count as overhead.
- A hedged attempt that the client canceled is not unanswered. That could hide a relay that drops requests while another answers, so the report gives the count as `attempts_canceled_by_client`.

## WHEP sessions that share an SSRC
The generator identified a flow by relay and SSRC, so it merged a viewer's sessions under the first key and the audit reported false reuse.
Starting new flows at each new key is not enough: the server sends before the client has its keys, and goes on sending to the previous session.
Trial decryption would need to hold those packets. Each session now has its own ports, TCP connections and observer, as in a browser.
The audit is unchanged, so a repeat within a session, or across two sessions with one key, still counts.

## Two failures of `unanswered_pct`
Neither is a defect of a relay or a gateway. The metric and its limit are unchanged.

**The SDK soak, 0.169%.** All 42 unanswered attempts were marked `Ignored`. Of these, 41 were on the TCP-only link or had just left it, and one
was a join's TCP fallback. The emulator reported a TCP datagram as delivered when the client wrote it, even if the connection was still dialing,
in backoff after an outage, or on a link that had gone. So the relay was blamed for requests that it never got. A 100 s variant with 70% TCP-only
links and more churn gave 21 unanswered of 1,405. With delivery recorded when the segment reaches the relay, it gave 1 of 1,390, and none ignored.
That one is an artifact of the experiment, which also recorded the late delivery as a retransmission.

The emulator now reports each uplink datagram a second time, when its segment reaches the relay, and only that marks a TCP request as delivered.
On the same variant, one run each, `unanswered_pct` went from 1.66 of 1,384 attempts to 0 of 1,464, and `resume_round_trips` stayed at 1. The soak
was not repeated. Two rules keep the metrics as strict, and a separate model review of the change agreed:

- A request that is lost because the relay refuses or closes the connection counts as delivered.
- Round trips still use the write time plus half an RTT. That is the earliest possible delivery, and a later time could only lower the count.

**WHEP showtime, 0.119%.** The link model alone was run for the six flights of TCP, TLS and the POST, with a server that takes no time,
40,000 times per case:

| Link | Share of viewers | Over 3 s, 2 segments per flight | 1 segment per flight | Real gateway |
|---|---|---|---|---|
| cell_edge | 5% | 0.99% | 0.86% | 0.85%: 17 of 1,994, all admitted later |
| cell_weak | 20% | 0.21% | 0.21% | |

Those two links alone give 0.09% of all attempts, so a run on new HTTPS connections misses 0.1% by chance. Two lost SYNs already take 3 s, and
smaller flights barely help. The failed run's own record was not read.


## False violations, and checks that were too weak
An independent packet capture found no amplification in 24,486 connections, where the audit had reported some.

**NAT ports.** A port went to a new viewer 1 s after the last had left. A paused relay then answered the old viewer's join, and the new one was charged
its keyframe.

| Option | Result |
|---|---|
| Keep a port for 30 s, as a real NAT does | Not built. Each port is a socket, so 5,000 joins/s need some 5,000 more, and a longer pause fails again. |
| Ignore bytes of unknown connections | Not built. It would hide a relay that sends to an address that never asked. |
| Match a datagram to the port's former owners by its transaction or connection (chosen) | Their own limit applies to it. What nobody owns is still charged to the present owner. |

With five relay pauses of 4 s and all cellular viewers behind four addresses, one run each against the same relay: 7 violations in 1,173 paths before,
and 0 in 1,207 after.

**Second round trips.** If the generator's socket dropped a resume's first media, the first that it saw followed the check. A gap in the sequence
numbers cannot show that, because a stream starts at a random index, and a relay could fake one. The kernel's drop counter of that one socket is now read at the
request and at a late first packet. Such resumes are counted in `excluded`. Loss between two hosts is still not visible.
`resume_without_media_pct` reports the resumes that began with only keepalives, which no figure had shown.

**Descriptors.** Only TCP connections had a limit, but each waiting viewer behind a busy carrier address also holds a UDP socket. Both now have a share.
That was not enough: with 25,000 refused viewers behind one address, a machine with two such runs ran out of ports. TCP sockets now get their port when they connect, and any socket that cannot
be opened is counted and makes the run at best `partial`. The same load then finished, as `invalid`, with a clean audit.

**Shared keys.** One key for all viewers gave no violation, because their SSRCs differ. Each key may now appear once in all key logs.

**Clocks.** One bound for the whole run meant that a host's worst 5 s widened it for every resume, and 50 ms hides them all. A bound now covers 2 s and
its two neighbours, from eight readings a second.

**Knowledge of faults.** Across hosts, viewers were never offered a dead relay, and publishers reconnected at the moment that an origin was killed.
Both now find out by their timeouts, so recovery figures from before this change are optimistic.
