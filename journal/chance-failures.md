# Tests that fail by chance

**Problem.** A commit that had passed `make test` failed it on another machine, in two tests. With over a thousand tests, a rate of 1 in 300 in a few of them is enough.

**Methods.**

| Method | Verdict |
|---|---|
| Seed all randomness | Rejected. Goroutines of a `synctest` bubble still run in any order, and a fixed seed would have hidden the first row below. |
| Repeat the simulations, on one thread and on four | It finds rates from about 3%. One run of `cluster/cascade` takes 3 to 5 CPU-minutes. |
| Repeat them with skewed randomness | With `go test -overlay`, half of the draws of `math/rand/v2` fell in the lowest or highest sixteenth, and Raft's timeouts at their limits. Only the tests of an even spread in `cluster/isolation` failed for that reason. No failure needed the skew. |
| Repeat the real-time tests under `chrt --idle` on a busy machine | It shows which of them have a hidden timeout. |

**Causes.**

| Test | Rate | Cause | Change |
|---|---|---|---|
| `TestOperatorsEndExceedsTheNextShowOfADeadRegion` | 5 failures in 40 s of repeats | An event was lent to a gateway beyond the partition. | The leader [prefers its own region](registry.md). |
| `TestStormOfStartsDisturbsNoFailureDetector` | 2 of 4 on four shared cores | Hedges multiplied the gateway's work. | [A limit on hedges](gateway.md) |
| `TestScenarioRunsAcrossHosts` | Not measured | Only one viewer resumed at another host, if it was given that alternate. | The killed relay is its host's only one. |
| Simulations that connect publishers at two relays at once | 1 in 256 for each pair | Offers of one virtual microsecond differ only in 8 random bits. | The simulation redraws a repeated time. |
| Two tests of revocations | 1 failure in 66 runs | They read the clock twice, and compared whole seconds. | The token is dated first. |
| `TestRepeatedViewerOfferSelectsAnotherRelay` | With any pause of 150 ms | A hedge won. | Virtual time |
| Ingest's slide tests | With a pause of the process | A pause within the input made audio stale, or let pictures leave that the test expected to be dropped. A slow ffmpeg made the waiting input count as silent. I fixed that one first, and the tests failed again. | All packets get one arrival time, the first pictures may leave, and the silence limit is 30 s. A pause of 2 s before each of 56 packets then passed. |
| `TestSurvivorFindsRestartedRelaysWithoutPeriodicExchange` | 16 of 700 | `memberlist.Create` receives gossip before it stores the node's own description, and kept that of the earlier run. A second state exchange, my first guess, changed nothing. | The node ignores that gossip until then: 0 of 900. |

**What remains.** Two real offers for one show get one connection ID if their times round to the same microsecond, and one connection then counts as interrupted.
`TestThumbnailsShareDecodes` failed three times at idle priority on a full machine, `TestRelaysWithoutAQuorumCloseTheirGaps` twice and
`TestUnusableAudioGivesAWarningAndLeavesTheVideo` once. Pauses of 0.5 s, 1 s and 1.8 s would explain them.

## The registry's redial
`TestStandbyThatStopsBeyondAPartition` failed in 4 of 160 runs, with `show.live` 3.0 to 3.3 s after the heal against a limit of 3 s. A client waited 2 s for an attempt to reach a voter, and then up to 1 s more
before the next. The delay now counts from an attempt's start, so attempts are at most 2 s apart, and none of 160 runs failed. While voters do not answer at all, they get about a third more attempts.

## A test process that stopped for exactly its timeout
`TestWatchRecordsBothTracks` failed once after 60.09 s, while it waited for its first store. The second and third stores had logged their start 10 ms before the first was killed, and the later nodes nothing.
So the test had started one process, stopped for as long as its own timeout, and then continued. Our first guesses, a port that another test held and a stalled disk, explain neither that duration nor why other tests were unaffected.

The source of Go 1.26.8 has a race that fits. `reentersyscall` reads `gcwaiting` before it marks its goroutine as being in a system call. A stop of the world between those steps waits for that goroutine,
and the monitor thread, which would take its processor, sleeps until the next timer or for 60 s. The wait for a child process never returns, and the test's only timer was its timeout.

`experiments/stoppedworld` aims at that window. Two simpler programs, with unsynchronized calls, found no stall in 770,000 stops.

| The only timer | Longest stop in each run of 20,000 to 55,000 stops |
|---|---|
| 50 or 100 ms | 50, 54 and 74 ms |
| 2 s | 0.22 s |
| 5 or 10 s | 0.05, 1.3 and 3.4 s |

The end-to-end tests now keep a timer of 100 ms. Nodes always have short timers. We have no stack of the failed run, so the cause is inferred.

## A live segment that starts within a GOP
`TestBrowserPlaysLiveHLSAReplayAndAClip` failed once on ffmpeg's "Missing reference picture". ffmpeg probes its input by decoding the first frames, and reports that if they start where the frame number wraps:
with files cut at frames 16 to 18, 32 and 33, but not at 14, 15 and 31. Its copy omits those frames. The test's probe now skips them too, and the copy is decoded as strictly as before.

## A recording's first sound
With 16 copies of `TestRecordingSurvivesARollingRestart` on three cores, 6 of 32 lacked their first 1 to 3 audio packets. Our first guess, audio from before the first keyframe, was wrong.
A log line at each hop's first packet found two causes, and reading found a third.

| Hop | Runs | Cause | Change |
|---|---|---|---|
| The start of the generation | 4 | It took the audio from the latest keyframe on. While the first keyframe was incomplete, that was only the newest packet. | A new publisher starts with all its frames, unless the previous source has covered that time. |
| The origin's receiver | 2 | It started at the first packet to arrive, and dropped the earlier ones that followed. A session's move to another shard can reorder them. | The publisher marks its first packet. Without the marker, the origin requests the earlier ones, which also repairs a loss on the network. |
| The publisher | 0 | Like a viewer's sender, it started at the newest packet of its first poll. | It starts at the first. |

Afterwards, none of 48 runs failed. In 5 of them, the first packet arrived after a later one.

## A full uplink
`TestFleetFitsAFullUplink/share=0.9` failed in 2 of about 300 runs. We blamed the uplink's first measurement, but the one recorded failure had its second overload in the [ninth second](full-uplink.md#later-bursts).

## A paused publisher exited
`TestBackendGetsEachEventOfADeadOriginWhosePublisherReturnsLate` failed in one of three full runs, and in none of 48 alone. By the log, `liverelay publish` exited because a capture time had "jumped ahead" by the length of its pause.
The SDK compared each capture time with the previous frame's. If the pause falls between a frame's capture and its write, that frame is late, and the next looks early. An app that is suspended can do the same.
The comparison now skips up to 10 frames that are over 2 s late. Skipping all of them would let an outlier pass after a lasting lag. The case "a frame that waited" of `TestOneWrongCaptureTimeDoesNotBlockItsTrack` fails without that.

## A cold start before the first offer
Two cases of `TestColdStartPlaysAndKeepsRevocations` failed in one full run. The test had killed the gateway before the publisher's first request, and the command then exits, as the manual says.
The test now waits until the show has an origin. Its faults, limits and assertions are the same.

## Two failures in one full run, not fixed
- `TestSmallShowSurvivesItsOnlyRemoteRoot`: the machine stalled repeatedly, and a relay moved its viewer before the test's fault, which counts as a reconnection. The likely cause is that [a stalling relay moves all viewers](slow-machines.md), also if its neighbors share its machine.
- `TestChromiumsPixelsAndTheSDKMeetTheDeadline`: Chromium played steadily at 1,189 ms instead of 1,400, where 200 ms are allowed. We did not find the cause.
