# Design journal

Each entry records one decision: the problem, the options and what failed. Its figures date from that decision; the
[manual](../README.md#documentation) has the current ones.

## First frame and recovery

- [slow-machines](slow-machines.md): avoiding relays that pause, hedging a join, and keeping refusals off TCP
- [sdk-join](sdk-join.md): copies, timers and hedging in the SDK's join
- [passes](passes.md): joining in one round trip
- [prepare](prepare.md): holding the next show's keyframe for a swipe
- [presenter](presenter.md): the frame queue, clocks and lifecycle of a phone app, in Go
- [first-frame](first-frame.md): sending the first keyframe
- [sdk-recovery](sdk-recovery.md): telling a stall from a dead relay
- [region-failover](region-failover.md): telling a dead region from a dead link, and dividing its viewers
- [stopped-feed](stopped-feed.md): leaving an isolated relay before the buffer is empty
- [sdk-stalls](sdk-stalls.md): states in which the SDK looked healthy and played nothing
- [conditional-resume](conditional-resume.md): a probe and a resume in one round trip, and hedges that share a ticket
- [herd-backlog](herd-backlog.md): who notices a crash, a metered backlog, and a short queue on slow links
- [recovery-timing](recovery-timing.md): waiting for a silent relay, or resuming at once, by the buffer
- [trailing-feeds](trailing-feeds.md): resuming at a relay that is behind the viewer
- [address-proofs](address-proofs.md): a credit for an unvalidated path
- [hand-written-cryptography](hand-written-cryptography.md): what each hand-written primitive gains by itself
- [dtls13](dtls13.md): why the SDK path has its own DTLS 1.3

## Media delivery

- [relay-architecture](relay-architecture.md): frames instead of packets, and the relay's other early choices
- [relay-packages](relay-packages.md): splitting the relay package, and its cost
- [rtmp-and-srt](rtmp-and-srt.md): the ingest server
- [whip-ingest](whip-ingest.md): a ladder for a WHIP host with one heavy rendition
- [ingest-pictures](ingest-pictures.md): BT.709, HDR and square pixels with any ffmpeg
- [rtmp-deviations](rtmp-deviations.md): other codecs, and what real encoders get wrong
- [codecs](codecs.md): High profile, HEVC and AV1 against Baseline, and who decodes what
- [start-rendition](start-rendition.md): what keyframes every 0.5 s cost in picture quality
- [ingest-timeline](ingest-timeline.md): pauses, jumps and format changes of a seller's tracks
- [egress](egress.md): recordings, clips, live HLS and thumbnails
- [show-state-and-cues](show-state-and-cues.md): a show's state, webhooks and cues
- [show-log](show-log.md): events and cues on the stores' replication
- [ingest](ingest.md): from a host's RTP to whole frames
- [catch-up](catch-up.md): from a cached keyframe to the live edge
- [playback](playback.md): the audio device as the clock, the 800 ms buffer and the join
- [presentation-deadline](presentation-deadline.md): one deadline for all SDK viewers, the capture time, and repair that meets it
- [start-on-a-small-backlog](start-on-a-small-backlog.md): settling sooner with a start rendition
- [speed-cap](speed-cap.md): at most 5% off speed, one early skip, a host's reconnect and diverging timestamps
- [playout-buffer](playout-buffer.md): the SDK's buffer and silence detection
- [rate-control](rate-control.md): rate control for SDK viewers
- [congestion-control](congestion-control.md): backing off on shared bottlenecks, and the rendition policy
- [full-uplink](full-uplink.md): capping a relay's total rate when its own link overflows
- [sharing](sharing.md): fair shares of a cell, and beside TCP, on any seed
- [send-batching](send-batching.md): fewer sends per viewer
- [audio-packets](audio-packets.md): why thin shows kept a packet-limited network overloaded
- [bundles](bundles.md): several frames as one unit, larger datagrams and large bursts
- [srtp](srtp.md): an SRTP sender that owns its indexes
- [vector-aes-gcm](vector-aes-gcm.md): AES-GCM with VAES

## WebRTC and browsers

- [gateway](gateway.md): stateless gateways and failover between relays
- [webrtc-handshake](webrtc-handshake.md): ICE and DTLS under loss
- [webrtc-egress](webrtc-egress.md): sending to stock WebRTC viewers
- [whep-playback](whep-playback.md): redundant audio, the playout delay, and the load tool's jitter buffer
- [whep-first-frame](whep-first-frame.md): the first frame on a new HTTPS connection
- [real-publishers](real-publishers.md): ffmpeg under loss, slides, suspensions and intra refresh
- [unreachable-relay](unreachable-relay.md): a relay with a wrong advertised address
- [browser-passes](browser-passes.md): joining without HTTPS, moving off a draining relay, and the lost first packet
- [browser-deadline](browser-deadline.md): presenting at a show's deadline, and measuring it by pixels
- [browser-engine](browser-engine.md): the SDK's engine over WebTransport, and why it is not shipped yet
- [gateway-failover](gateway-failover.md): how publishers and browsers leave a dead region
- [phone-publisher](phone-publisher.md): the SDK's publisher, its rate control, and the timeouts of all publishers
- [guests](guests.md): linked shows, their limit without the registry, and access when a name is reused
- [example-shop](example-shop.md): the shop's design, and the time from a sale to its clip
- [guest-playback](guest-playback.md): guests in the SDK, the conversation's buffer, and one link for five sessions
- [browser-guests](browser-guests.md): guests in the browser, their delay and their share of the link
- [tiles](tiles.md): renditions by an element's size, and viewers that do not count
- [browser-recovery](browser-recovery.md): silence detection and deferred answers

## Ticket store

- [ticket-store](ticket-store.md): log, batching and recovery
- [store-leaderless-or-raft](store-leaderless-or-raft.md): the comparison with Raft
- [consensus](consensus.md): the registry's Raft group, and voters with old disks
- [registry](registry.md): one authority for publishers, state, cues and events, and its simulation
- [big-night-audit](big-night-audit.md): what the audit of the collapsed fleet counted, and which counts were real
- [registry-at-fleet-size](registry-at-fleet-size.md): its collapse with 850 clients, the limits on messages and lag, and redirects after an election

## Fleet and operation

- [routes](routes.md): every show's origin on every node, without a directory
- [large-region-regression](large-region-regression.md): why the route links of a region of 400 relays collapsed
- [long-tail](long-tail.md): trees, heartbeats and host admission for thousands of small shows
- [fleet-collapse](fleet-collapse.md): why an overloaded fleet did not recover, the feedback loops, and those that remain
- [cascade](cascade.md): trees, origin records and re-parenting
- [relay-links](relay-links.md): one link for all shows, priorities on a full backbone, and the cost of marketplace traffic
- [late-trees](late-trees.md): leaving late parents, random loss against full links, and lower renditions on a full backbone
- [isolation-under-load](isolation-under-load.md): false isolation of a slow relay, sampled pings, and an idle relay's gossip
- [isolation](isolation.md): a relay that cannot reach its region, and finding restarted nodes
- [host-succession](host-succession.md): positions, replacements and the end of a show
- [cache-memory](cache-memory.md): what the cache holds, and what it counts
- [placement](placement.md): which relays admit a show's viewers
- [zones](zones.md): spreading a show over zones, and keeping trees away from slow relays
- [keys](keys.md): keys, tokens and tickets
- [revocation](revocation.md): a grow-only set on the stores' disks
- [cold-start](cold-start.md): admitting viewers after a restart without the stores
- [end-archive](end-archive.md): millions of ends in 16 bytes each, and writes in batches
- [viewer-counts](viewer-counts.md): all counts from memory, and when they are complete
- [revocation-clocks](revocation-clocks.md): revocations and token keys when clocks and caches are wrong
- [session-limit](session-limit.md): a cap on sessions per subject
- [epoch-ownership](epoch-ownership.md): one connection per session, without the client's help
- [drop-metrics](drop-metrics.md): counting the kernel's drops
- [limits](limits.md): behaviour when a resource is full
- [configuration](configuration.md): configuration and deployment

## Verification

- [load-generator](load-generator.md): the emulated network
- [experience-metrics](experience-metrics.md): scoring what viewers see and hear, and the figures of 0.1.0
- [generator-speed](generator-speed.md): keeping the generator's delay out of the results
- [failure-scenarios](failure-scenarios.md): fleet failures and operations under load
- [ci-time](ci-time.md): real-time tests in parallel
- [chance-failures](chance-failures.md): finding the tests that fail by chance
- [audit](audit.md): showing that each audit check can fail
- [store-simulation](store-simulation.md): showing that the store's simulation can fail
- [fleet-simulation](fleet-simulation.md): two regions with CPU costs, the collapse and the return to normal
- [session-simulation](session-simulation.md): relays, viewers and the store in one simulation
- [promise-check](promise-check.md): an independent check of the promises under faults, and [the earlier ones](earlier-promise-checks.md)
- [review](review.md): an independent reading of the changes after 0.2.0
- [separate-machines](separate-machines.md): questions that one machine cannot answer
- [multi-host](multi-host.md): one scenario on many hosts, and an audit without a shared clock
- [full-size](full-size.md): every run on the way to 400,000 viewers
- [where-the-time-goes](where-the-time-goes.md): the main job beside its limits, after each big change

## Speed and results

- [baseline](baseline.md): the first complete commit and its figures
- [forwarding](forwarding.md): viewers per core, and the distance to the roofline
- [wake-interval](wake-interval.md): which streams allow fewer wake-ups, and what late timers do to rate control
- [wake-grid](wake-grid.md): one wake-up for all sockets, and `GOMAXPROCS` that follows the load
- [send-path](send-path.md): io_uring, zero-copy and AF_XDP against `sendmmsg`
- [cost-floor](cost-floor.md): the profile and the floor of a viewer, a marketplace, a join and a resume; why padded batches remain beside bundles
- [join-cost](join-cost.md): joins, resumes and refusals, and the distance to their rooflines
- [resume-cost](resume-cost.md): a resume's gossip and allocation
- [store-cost](store-cost.md): the same for the ticket store
- [session-records](session-records.md): a record of each ended session, at 5,000 a second
- [idle-cost](idle-cost.md): wake-ups of idle nodes
- [show-cost](show-cost.md): allocations and CPU time of ingest, of pulling a show and of a marketplace; huge pages
- [overload](overload.md): measured capacity, one availability value, and five steps of degradation
- [deep-overload](deep-overload.md): why relays collapsed with 30% of their CPU time, and what sound alone costs
- [stolen-time](stolen-time.md): refusals after pauses, stops of the world and a starved gateway on a busy hypervisor
- [join-storm](join-storm.md): keeping throughput at twice the capacity, and the generator's lag at 10,000 joins a second
- [joins-during-faults](joins-during-faults.md): passes that name a dead relay, and redirects to a slow one
- [crash-herd](crash-herd.md): a herd that moves twice
- [upgrade](upgrade.md): from 0.1.0 to today under load, and a rollback
- [peers](peers.md): a fair comparison with SRS, MediaMTX and LiveKit
- [results](results.md): every scenario run at full scale
- [earlier-figures](earlier-figures.md): what the manual published up to release 0.3.1
- [tests-without-fixes](tests-without-fixes.md): which regression tests fail without their fix

## Bugs

[bugs/](bugs/README.md) has one entry for each bug.
