# Promise check

## Problem
The audit and the simulations share their authors' assumptions. So a model that wrote none of the code listed what the design and the manual promise, recorded
what clients send and get while nodes fail, and checked the record. Its recorder and checker are not in the repository. They use neither `internal/loadtest` nor the
system's counters. [Earlier checks](earlier-promise-checks.md) covered the releases without a registry.

## Method
26 unchanged processes run on four cores, each in its own network namespace: regions of 6 and 3 relays in three zones, with 6 stores, 5 gateways, 5 egress servers
and a witness. Five stores are voters. Stores lose their unsynced writes, and take 1 to 10 ms more per fsync. SDK clients lose 1% of their datagrams. Links have no delay.

| Client | Work |
|---|---|
| SDK publishers | Two permanent shows, one of them with a deadline of 400 ms; short shows that reuse their names, or get a second host; six guests at a time, whose names private shows also take. All have 60 kbit/s. Each frame's hash is recorded. |
| SDK viewers | 14 permanent ones and a stream of joiners. Each frame, cue, state and event is recorded. |
| Scripted clients | Raced, replayed, unbound and unfinished resumes and restarts; flawed passes and tokens; the session limit; a burst beyond capacity |
| A backend | Cues, also contested and keyed ones, removals, settings, ends, bans and counts, at random nodes. It refuses a fifth of the webhooks. At the end it downloads every recording as a clip. |

A run takes about 8 minutes, and has 28 faults. A seed orders them, and draws their nodes and 8 of the faults. Every run has these:

| Target | Faults |
|---|---|
| A show's origin; another relay | Kill, pause, partition; an old disk, a partition, pauses of 850 ms |
| The registry's leader | Pause, partition, an old disk, an empty disk, and a kill together with an origin |
| Stores | An old disk, two empty disks, the death of three voters |
| An egress server | An empty disk |
| A zone | Kill, partition |
| A region | The death of each, and a partition of 66 s |

## Results on 7dc3c6ac
Four runs with new seeds had 112 faults. **107 of the 115 checks had no violation, P1 to P5 among them, and 8 had 33 in all.** No confirmed cue, setting, end or ban was lost,
no relay admitted a revoked token outside a partition, and no frame of a private show reached another show's viewers or clips.

| Violations | What happened | Cause | Action |
|---|---|---|---|
| 11 | A resume got `no_quorum`, or a join no tickets, with a healthy quorum. | All fell within two separate seconds, and each time hit two independent clusters at once. That points to a stall of their shared disk beyond the 250 ms of a store call. The fsyncs were not timed. | None. P2's fallback is safe. |
| 10 | A frame was shown over 50 ms before its deadline. | 7 were a joiner's first frames, at most 51 ms early. 3 were the first keyframe after a host's return, 355 ms early. No cue fired over 50 ms early. | [Documented](../docs/playback.md#limits) |
| 6 | A recording lacks the last frame that a viewer got before `/end`. | Probably the end reaches the recorder's feed one frame sooner. | [Documented](../docs/egress.md#gaps) |
| 4 | A publisher gave no `show.live`, or a guest no event. | It started and was ended in a region that was cut off, under a name that had had another publisher. The registry restores the events of only some such shows. | [Documented](../docs/backend-reference.md#shows-that-start-without-the-registry) |
| 1 | A gateway issued a pass for a revoked token, at the end of its zone's pause. | Unlike relays and egress servers, a gateway does not wait until its revocations are current. Relays check each pass's revocations. | [Documented](../docs/operations-reference.md#how-they-spread) |
| 1 | A viewer's video went back by 22 frames, to a keyframe. | A partition healed in which each side had a host of that show. | The [known issue](../docs/known-issues.md#without-a-test) named only standbys. |

None of these is fixed, and no limit was changed for them. *Evidence* counts the cases that a check has judged, in all four runs. One run had none for the check of full handshakes.

| Sessions and tickets | Evidence | Violations |
|---|---|---|
| Joins continue without a quorum | 70 | 0 |
| No resume without a quorum | 957 | 0 |
| Each connection and direction has its own key | 23,620 | 0 |
| No index repeats under a key (packets) | 868,703 | 0 |
| A connection has one sender | 23,620 | 0 |
| A viewer's epoch only rises | 174 | 0 |
| An unbound resume gets no answer | 1,836 | 0 |
| An unbound or replayed restart gets no media | 3,498 | 0 |
| A refusal has a retry-after of 0.5 to 6.5 s | 703 | 0 |
| A relay with pauses of 850 ms answers | 97 | 0 |
| A running relay answers | 40,301 | 0 |
| A fresh ticket resumes at any relay, or gets a retry-after | 2,406 | **7** |
| One approval per contested or replayed epoch | 8,231 | 0 |
| No ticket without a quorum | 83 | 0 |
| A lower epoch ends within 16 s | 2,154 | 0 |
| An unfinished resume gets at most 3 times its bytes | 1,729 | 0 |
| An unfinished resume ends after 5 s | 830 | 0 |
| A bad or expired pass gets a handshake and no media | 1,686 | 0 |
| A valid pass gets early media at any relay | 278 | 0 |
| Early media has at most 72 kB | 720 | 0 |
| A prepared connection gets one keyframe in 4 s, for 30 s | 54 | 0 |
| An evicted session does not resume | 233 | 0 |
| The oldest excess session closes in about 12 s | 101 | 0 |
| An invalid token is refused | 1,622 | 0 |
| Tickets are issued with at most one faulty replica | 1,074 | **4** |
| A burst of 200 joins stays within relay.capacity | 4 | 0 |
| Datagrams without bundles have at most 1,232 bytes | 23,620 | 0 |
| A restart succeeds whatever the stores do | 1,042 | 0 |
| An isolated relay admits nobody | 84 | 0 |
| A ticket is refused in another region | 1,836 | 0 |
| A rejected request spends no ticket | 244 | 0 |

| Bans and ends | Evidence | Violations |
|---|---|---|
| An end or ban gets 204 with at most one faulty store | 822 | 0 |
| No end or ban gets 2xx without two stores | 65 | 0 |
| An end or removal stops each publisher within 2 s | 217 | 0 |
| An end or removal stops each viewer within 2 s | 141 | 0 |
| Gateways and egress servers refuse the token of an ended show | 694 | 0 |
| No frame that was written 1.5 s after an end or a guest's removal is shown | 30,676 | 0 |
| Relays refuse the token of an ended show | 350 | 0 |
| Gateways and egress servers refuse a revoked token | 2,914 | **1** |
| Relays refuse a revoked token | 3,746 | 0 |
| A revocation ends the session | 660 | 0 |
| A token issued 2 s after a revocation is accepted | 3,298 | 0 |
| A name's next show has no frame of the ended one | 50,369 | 0 |
| An end or ban needs no majority | 24 | 0 |

| Cues, settings and the registry | Evidence | Violations |
|---|---|---|
| 409 needs a post of that id that was not refused | 350 | 0 |
| A fired cue has the confirmed show, key and data | 44,022 | 0 |
| A contested id has one content in all regions | 344 | 0 |
| A cue or setting is answered within 1 s | 5,734 | 0 |
| An exact repetition is not refused | 910 | 0 |
| A confirmed cue fires at each viewer | 24,512 | 0 |
| A confirmed cue fires at each viewer (keyed) | 2,491 | 0 |
| The replaced check's further cases were all shown after the cue's expiry | 171 | 0 |
| A cue that precedes an end fires | 87 | 0 |
| A viewer fires an id once | 44,022 | 0 |
| Playing viewers fire a cue at one frame | 686 | 0 |
| A cue's age is right | 44,022 | 0 |
| An expired cue does not fire | 44,022 | 0 |
| Cues with 204 fire in order | 41,396 | 0 |
| After all faults, each confirmed id refuses other data | 3,681 | 0 |
| A key's value never goes back | 12,063 | 0 |
| No frame has a cue that was replaced or deleted before | 13,204 | 0 |
| 4 s after the loss of its leader, a zone or a region, cues succeed | 845 | 0 |
| A read has the latest confirmed setting | 1,265 | 0 |
| No 503 beside a faulty follower | 2,259 | 0 |
| No cue or setting gets 2xx without a majority | 641 | 0 |

| Deadlines | Evidence | Violations |
|---|---|---|
| Before and 31 s after the faults, the median delay of 5 s is within 50 ms of the deadline | 306 | 0 |
| No cue fires over 50 ms before its frame's deadline | 15,820 | 0 |
| No frame is shown over 50 ms before its deadline | 191,341 | **10** |

| States, webhooks and counts | Evidence | Violations |
|---|---|---|
| A complete count is exact, without hidden viewers and guests' sessions | 4,477 | 0 |
| A running node answers a count within 1 s | 8,930 | 0 |
| Without a fault, a count is complete and the state is known | 1,901 | 0 |
| `show.ended` by operator follows a request, and has its message | 381 | 0 |
| A show that its host has left ends with host_absent | 46 | 0 |
| No show.ended within 58 s of a live host | 85 | 0 |
| During faults, a show with a host is neither ended nor not_started | 4,578 | 0 |
| The state after an end is ended | 314 | 0 |
| The state of a show with a host is live | 2,102 | 0 |
| A viewer of a running show never reports ended or not_started | 56 | 0 |
| A webhook's signature verifies | 5,048 | 0 |
| Each publisher that was on air has show.live | 563 | **2** |
| Each show that was on air has an event, also after a partition | 287 | 0 |
| The highest sequence of an ended show is the operator's end | 202 | 0 |
| No fault ends a permanent show | 224 | 0 |
| The last state before the end is show.live | 8 | 0 |
| Each event of a show has its own sequence, in the order of time | 1,675 | 0 |
| A failed webhook is retried until 2xx | 769 | 0 |
| Copies of a webhook have one body | 797 | 0 |
| The global list has the permanent shows and no guest | 1,123 | 0 |

| Playback and publishers | Evidence | Violations |
|---|---|---|
| A viewer has video within 10 s of each fault's end | 1,568 | 0 |
| The first frame takes at most 1.5 s, also without stores and gateways | 589 | 0 |
| A single node's fault causes no full handshake | 4 | 0 |
| A later publisher replaces the earlier one | 20 | 0 |
| Each frame equals one that a publisher of that name wrote | 1,027,417 | 0 |
| Each frame is a keyframe or follows its reference | 1,027,417 | 0 |
| Frames do not go back or repeat | 520,123 | **1** |
| A publisher's Run ends only for an end, a removal, a later publisher or the guest limit | 1,600 | 0 |
| A viewer's Run ends only for an end, a removal, a later publisher or the guest limit | 1,706 | 0 |
| A viewer plays during the loss of a zone, a region or the registry | 294 | 0 |

| Guests | Evidence | Violations |
|---|---|---|
| A guest gives no show event | 674 | 0 |
| A show lists at most four | 7,586 | 0 |
| A viewer gets only frames that were sent as its show's guest | 505,528 | 0 |
| A viewer's list has only guests, with their subjects | 19,946 | 0 |
| Each guest that was shown has guest.joined | 476 | **2** |
| Each viewer plays a guest that is on for 5 s | 546 | 0 |
| Joined and left alternate, and left is last | 322 | 0 |

| Recordings | Evidence | Violations |
|---|---|---|
| A clip has only frames of its show, and of a guest only as a guest | 809 | 0 |
| A clip's frames are decodable | 187,358 | 0 |
| A finished recording is ready, and has its webhook | 769 | 0 |
| A token from after the end opens the recordings | 287 | 0 |
| Each fired cue is in the recording | 959 | 0 |
| Each recording gives a clip | 809 | 0 |
| Near a relay's fault, a missing frame is in a reported gap, or in a connection's last 6 s | 127,039 | 0 |
| Without a relay's fault, each frame that a viewer got is in the recording | 47,799 | **6** |

| Nodes | Evidence | Violations |
|---|---|---|
| No log has a token or a panic | 104 | 0 |
| No node exits with an error | 221 | 0 |

Each check can fail: on one run's record, each of the 115 fails under at least one of 43 mutations, such as approved replays, lost cues or a corrupt frame. No code was mutated.

### Cases that were counted and not judged
| Case | Cases | With the effect |
|---|---|---|
| A node beyond a partition, or of a paused region, admits a revoked token. | 511 | 449 |
| The other side of a partition does not report a show as ended. | 19 | 16 |
| A cue with 202 has not fired while its origin is unreachable. | 145 | 145 |
| A cue with 204 does not fire, because the registry does not know the show's origin. | 18 | 13 |
| That show's state is `not_started` after its end. | 1 | 1 |
| A publisher or guest gives no event, because a later one of its name or its origin's death has preceded its first report. | 37 | 22 |

The manual had the first three before this check. **The others are promises that were narrowed after the first runs had broken them,** as were two more: a late `operator` end has
its request's timestamp, and viewers who leave a paused region count twice until 7 s after the pause. A second model that read these exceptions found three wider than their wording, and they were
tightened before the runs above were checked.

### Not covered
- P6 at 5,000 joins/s, and any large audience or rate. Round trips are not counted, and P7 has only one burst and the paused relay.
- P3 on the links of relays, publishers, SDK viewers and WHEP players, and with bundles. Only the scripted clients' packets are decrypted.
- Browsers, WHEP, ingest, `mobile`, TCP, simulcast, standbys, audio content, live HLS, thumbnails and S3.
- Wrong clocks, key rotation, damaged disks, one-way partitions, the recovery of a lost majority, and the end of an unreachable region's shows after 10 minutes.

## Repeated on d6bf2316
A store call [can now wait up to 750 ms](crash-herd.md), so another model ran the unchanged checker with three new seeds, 201 to 203, once each. They had 84 faults, and evidence for every check.
**110 of the 115 checks had no violation, P1 to P5 among them, and 5 had 23 in all,** so each run failed. No resume or ticket request failed where the checks expect a quorum.

| Violations | Seeds | What happened | Cause |
|---|---|---|---|
| 16 | 202 | **New:** a valid pass got no early media. | The show's origin had moved to the other region, which was then cut off. Passes got cached media for 16 s, nothing for 50 s, and media again when the partition healed. The check assumes a reachable origin. |
| 1 | 203 | **New:** a viewer made a second full handshake, without a fault. | Its relay was silent 166 ms after the join, in the workload's first second. Two other joins there got their tickets only after it had left, so it probably had none. The silence is unexplained, and ended before any store call's deadline. |
| 4 | All | A publisher gave no `show.live`. | As above: a region that was cut off, and a name that had had another publisher |
| 1 | 203 | A viewer's video went back by one frame, to a keyframe. | As above: a partition healed while the show had two hosts |
| 1 | 202 | A recording lacks the last frame before `/end`. | As above |

None of these is fixed. Two exceptions for missing events remain wider than the manual: any publisher in the larger region counts as cut off during a zone's partition, and an origin's death
within 2 s of the start counts as preceding the first report. They excused 12 publishers in these runs, of which one had no event.

With two stores paused, or one paused and one killed, a resume got `no_quorum` after 251 to 252 ms, and the viewer joined anew. With two killed, it took 1 to 2 ms. Each case ran three times.
At 2,000 issues a second, no call took over 253 ms while two stores were paused.

## The check of cues was wrong
The previous checker expected a cue at each viewer that had fired another cue on a frame *captured* from 4 s after the confirmation to 1 s before the expiry.
A joiner can get such a frame from a cache after the expiry, and must then not fire the cue.

The frame must now also be *shown* before the expiry. Any frame counts, from 2 s after a 204, and keyed cues are included. A further check fails if an expired cue fires.
The previous rule still runs: all 171 cases that only it flags were shown after the expiry, apart from the cues with 202 above. A second model judged the replacement as strict.

## Earlier runs of this checker
| Commit | Result |
|---|---|
| 20b34c6d, three runs | The narrowed promises above. One run shared its cores with other tests, and failed many checks of time. A show that was ended before the registry heard of it gave no `show.live`, which fb68890d fixed for a name's first show. |
| 03903576 | No violation |
| 5bf9411b | A filter kept joiners from firing a replaced cue: 0 of 3,240 cues, against 122 of 3,444 without it. But 66 confirmed cues did not fire, 5 fired after their expiry, and 1 out of order. The filter was reverted. |
| 2a7ee8f0, two runs | One last frame of a recording, and one guest without events |

## The scripts of earlier bugs
90 scripts outside the repository each show one bug of a440b97, and none showed it on 909628e. On 7dc3c6ac:

| Scripts | Result |
|---|---|
| 68 | No bug |
| 17 | No bug in an adapted copy. 12 needed `shows.voters`, and one of those now omits the removed `examples/backend`. 4 read the show log, and now use the registry's log or the API. One traced the show log's fsync, and now traces that of the revocations, so the registry's is unchecked. |
| 3 | Obsolete. Two depend on the show log's file, and have a counterpart among the 17. One runs beside nodes of 0.2.0. |
| 1 | Shows its bug, by design: it removes a token key while a host with an expired token is on air, which the upgrade steps now forbid. |
| **1** | **Shows its bug again.** A host closes its connection and returns while all stores are down, and a joiner gets no confirmed cue. One restarted store does not help, because it has not caught up. Relays no longer keep cues on disk. It is a [known issue](../docs/known-issues.md#limits-by-design). |
