# The SDK's recovery: probe beside the restart

## Problem
A radio stall, a tunnel, a NAT rebinding and a dead relay all look like silence. Only the last needs a resume. A resume on a timer
must be late enough for stalls and early enough to hide a crash, and in a tunnel it spends tickets on relays that it cannot
reach.

## Options
1. **Timer.** Restart on silence, and resume at the next alternate after a round trip without an answer.
2. **Probe.** Send the restart and ticketless probes to other relays in the same round. Resume only where a probe was answered
   while the restart was not. The probe's round trip is the one that option 1 spends waiting.

`go test ./internal/native/viewer -run '^$' -bench Recovery -benchtime 400x` and `-bench Needless -benchtime 100x` run the real engine,
egress and playout code against a model relay in virtual time, on the links of `scenarios/showtime.toml`. Recovery here is the
end of the last freeze within 3 s, which approximates the load runner's `recovery_ms`. The last column is on links with 4 stalls a
minute of 50 to 1,000 ms. The timer variant was a temporary two-line edit of `sendRound` and `decideMove`.

| Variant | Relay crash, p50 / p95 / p99 ms | NAT rebinding, p95 ms | Tickets per outage | Needless resumes per viewer-hour |
|---|---|---|---|---|
| Timer, silence of 250 ms | 0 / 861 / 1,528 | | 2.79 | 85 |
| Probe, silence of 250 ms | 0 / 777 / 1,769 | 686 | 0.15 (300 runs) | 0 |
| **Probe, silence of 150 ms** | 0 / 674 / 1,424 | 0 | | 0 |

p99 is the fourth-worst of 400 runs, so differences in it are mostly noise.

The first guess was that the silence timeout had to exceed a radio stall. With probes it need not, because a false alarm costs a
restart and no ticket. Going from 250 to 150 ms raised restarts on the stalling links from 86 to 115 per viewer-hour and
received bytes by 0.14%, and left freezes at 0.47% of the time.

## The tail
On the 200 ms, 3 Mbit/s link with the 250 ms timeout, a trace of 25 crashes showed detection at about 245 ms, the resume sent at
520 ms and video at 790 ms. In 9 of them a second freeze ended between 1.0 and 2.5 s, while the backlog drained through a link
with little headroom and the playout buffer was empty. Those second freezes set the p99. Playout now slows down while less than a round trip is buffered.

Playout also shortened its silence timeout on long paths, and by accident the engine still subtracted its own 100 ms. The
deadline is now computed only in `playout/silence.go`, with a floor:

| Shortest silence | Relay crash, p50 / p95 / p99 ms | Network switch, p95 ms | Restarts per viewer-hour on stalling links |
|---|---|---|---|
| 50 ms (the accident) | 0 / 0 / 598 | 436 | 139 |
| **110 ms** | 0 / 0 / 933 | 436 | 125 |
| 150 ms | 0 / 652 / 973 | 436 | 118 |

50 ms is the best on this 30 fps show, but equals the keepalive interval, so a show with few frames would restart all the time.

## The first flight on long paths
Real processes on 32 cores missed two goals: crash recovery p99 was 1,070 to 1,260 ms (goal 1,000), and churn p95 was 540 to 560 ms (goal 500).
The figures below are virtual times from temporary variants of `runOneFault` in the [session simulation](session-simulation.md), with a fixed link class or a longer outage.

The 200 ms link has 5% of the viewers, so its p80 is about the overall p99. Its resume succeeds at about 820 ms. Of 62 recoveries over 1 s in 400, 3 had a
late resume, 9 ended at a keyframe, 22 froze a second time, and 28 had one long freeze. Three copies allow a first flight of 10 KB, and the rest waits one
round trip for validation. In the long freezes, one frame came about 330 ms after the resume, which fits a repair behind the backlog.

| Change, 400 crashes on that link | p80 / p95 ms | Over 1 s | Cost |
|---|---|---|---|
| None | 921 / 1,184 | 15.5% | |
| Silence timeout of 75 ms (rejected) | 888 / 1,133 | 15.8% | 65% more needless restarts |
| No answer margin after silence (rejected) | 893 / 1,140 | 15.8% | A nearer relay would win against a restart |
| One copy of the resume per 25 ms of RTT | 896 / 1,184 | 11.0% | 6 KB of uplink |
| One more parity shard for 500 ms | 885 / 1,092 | 8.5% | One packet per frame in that time |
| Both, parity for 200 ms | 872 / 956 | 3.8% | |
| Both | 872 / 946 | 3.0% | |
| **Both, one copy per 35 ms** | 871 / 946 | 3.2% | 3.6 KB of uplink |
| Both, and the probes before the restart's second copy (not kept) | 852 / 941 | 3.0% | |

The first guess was faster detection. It hides more crashes entirely (25% against 7%), but leaves the tail as it is.

An outage ends unannounced, so the viewer waited for its next round, and for another after a loss. A copy of the restart between rounds halves both waits.
It costs 8 more datagrams a second for at most 28 s of an outage.

| Fresh seeds | Before | After |
|---|---|---|
| 600 crashes on the 200 ms link, over 1 s | 15.5% | 1.8% |
| 1,000 crashes on all links, p99 ms | 1,125 | 888 |
| 800 outages of 0.5 to 20 s, p50 / p95 / p99 ms (the restart copy alone) | 186 / 472 / 779 | 145 / 422 / 699 |
| Resumes in those outages | 11 | 4 |

`BenchmarkFirstFrame` (p99 678 ms), and the needless resumes (0) and 2,102 kbit/s of `BenchmarkNeedlessResumes`, did not change. The real runs were not repeated for this entry.

## The allowance for a slow uplink hid a silent relay

A fuzz target with the faults of `TestOverlappingFaults` passed its usual 500 inputs, and failed in a longer run: the viewer kept a silent relay for up to 11 s. After a packet that
reports overdue feedback, the viewer waits until a 24 kbit/s uplink would have sent its requests. That included requests that followed the feedback,
and an unanswered check is retransmitted faster than such an uplink sends, so the wait extended itself. The first guess, a stuck rate controller, was wrong.

| Seeds 0 to 3,999 | Failures |
|---|---|
| Before | 6 |
| Only requests before the relay's latest packet count | 1 of those 6 |
| **Also, a restart's 1,200 bytes and its round trip bound the uplink's rate** | 0, and 0 in 2,000 more seeds |

In 200 runs on a lossy 24 kbit/s uplink, with a crash or a network change after 12 s of 24, viewers rendered 64,605 frames before and 64,409 after.
Both are under half of the show's frames: joins and recoveries on such an uplink remain slow.

## Other decisions
- After 28 s of silence the relay is about to forget the connection, so each round also repeats one resume. The first round that gets
  through then brings media, and a tunnel costs one ticket however long it is, up to the tickets' lifetime.
- A refused resume does not reuse its epoch. The relay can refuse one copy and admit the next, and the reused ticket would then be
  `spent` and force a full handshake.
- Pending resumes of higher epochs live for 1 s after a recovery ends. If one was redeemed, the viewer follows it, so that the relay with
  the highest epoch is the one that sends.
