# Design journal

Each entry records one decision: the problem, the options and what failed. Its figures date from that decision; the
[manual](../README.md#documentation) has the current ones.

## First frame and recovery

- [sdk-join](sdk-join.md): copies, timers and hedging in the SDK's join
- [passes](passes.md): joining in one round trip
- [prepare](prepare.md): holding the next show's keyframe for a swipe
- [first-frame](first-frame.md): sending the first keyframe
- [sdk-recovery](sdk-recovery.md): telling a stall from a dead relay
- [stopped-feed](stopped-feed.md): leaving an isolated relay before the buffer is empty
- [sdk-stalls](sdk-stalls.md): states in which the SDK looked healthy and played nothing
- [recovery-timing](recovery-timing.md): waiting for a silent relay, or resuming at once, by the buffer
- [trailing-feeds](trailing-feeds.md): resuming at a relay that is behind the viewer
- [address-proofs](address-proofs.md): a credit for an unvalidated path
- [hand-written-cryptography](hand-written-cryptography.md): what each hand-written primitive gains by itself
- [dtls13](dtls13.md): why the SDK path has its own DTLS 1.3

## Media delivery

- [relay-architecture](relay-architecture.md): frames instead of packets, and the relay's other early choices
- [relay-packages](relay-packages.md): splitting the relay package, and its cost
- [rtmp-and-srt](rtmp-and-srt.md): the ingest server
- [ingest-timeline](ingest-timeline.md): pauses, jumps and format changes of a seller's tracks
- [show-state-and-cues](show-state-and-cues.md): a show's state, webhooks and cues
- [show-log](show-log.md): events and cues on the stores' replication
- [ingest](ingest.md): from a host's RTP to whole frames
- [catch-up](catch-up.md): from a cached keyframe to the live edge
- [playback](playback.md): the audio device as the clock, the 800 ms buffer and the join
- [speed-cap](speed-cap.md): at most 5% off speed, one early skip, a host's reconnect and diverging timestamps
- [playout-buffer](playout-buffer.md): the SDK's buffer and silence detection
- [rate-control](rate-control.md): rate control for SDK viewers
- [congestion-control](congestion-control.md): backing off on shared bottlenecks, and the rendition policy
- [full-uplink](full-uplink.md): capping a relay's total rate when its own link overflows
- [sharing](sharing.md): fair shares of a cell, and beside TCP, on any seed
- [send-batching](send-batching.md): fewer sends per viewer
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
- [browser-recovery](browser-recovery.md): silence detection and deferred answers

## Ticket store

- [ticket-store](ticket-store.md): log, batching and recovery
- [store-leaderless-or-raft](store-leaderless-or-raft.md): the comparison with Raft

## Fleet and operation

- [cascade](cascade.md): trees, origin records and re-parenting
- [relay-links](relay-links.md): one link for all shows, priorities on a full backbone, and the cost of marketplace traffic
- [late-trees](late-trees.md): leaving late parents, random loss against full links, and lower renditions on a full backbone
- [isolation-under-load](isolation-under-load.md): false isolation of a slow relay, sampled pings, and an idle relay's gossip
- [isolation](isolation.md): a relay that cannot reach its region, and finding restarted nodes
- [host-succession](host-succession.md): positions, replacements and the end of a show
- [cache-memory](cache-memory.md): what the cache holds, and what it counts
- [placement](placement.md): which relays admit a show's viewers
- [keys](keys.md): keys, tokens and tickets
- [revocation](revocation.md): a grow-only set on the stores' disks
- [cold-start](cold-start.md): admitting viewers after a restart without the stores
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
- [audit](audit.md): showing that each audit check can fail
- [store-simulation](store-simulation.md): showing that the store's simulation can fail
- [fleet-simulation](fleet-simulation.md): two regions with CPU costs, the collapse and the return to normal
- [session-simulation](session-simulation.md): relays, viewers and the store in one simulation
- [promise-check](promise-check.md): an independent check of P1 to P7
- [review](review.md): an independent reading of the changes after 0.2.0
- [separate-machines](separate-machines.md): questions that one machine cannot answer
- [multi-host](multi-host.md): one scenario on many hosts, and an audit without a shared clock
- [full-size](full-size.md): every run on the way to 400,000 viewers

## Speed and results

- [baseline](baseline.md): the first complete commit and its figures
- [forwarding](forwarding.md): viewers per core, and the distance to the roofline
- [wake-interval](wake-interval.md): which streams allow fewer wake-ups, and what late timers do to rate control
- [wake-grid](wake-grid.md): one wake-up for all sockets, and `GOMAXPROCS` that follows the load
- [send-path](send-path.md): io_uring, zero-copy and AF_XDP against `sendmmsg`
- [join-cost](join-cost.md): joins, resumes and refusals, and the distance to their rooflines
- [resume-cost](resume-cost.md): a resume's gossip and allocation
- [store-cost](store-cost.md): the same for the ticket store
- [session-records](session-records.md): a record of each ended session, at 5,000 a second
- [idle-cost](idle-cost.md): wake-ups of idle nodes
- [show-cost](show-cost.md): allocations and CPU time of ingest and of pulling a show
- [overload](overload.md): measured capacity, one availability value, and five steps of degradation
- [deep-overload](deep-overload.md): why relays collapsed with 30% of their CPU time, and what sound alone costs
- [join-storm](join-storm.md): keeping throughput at twice the capacity, and the generator's lag at 10,000 joins a second
- [joins-during-faults](joins-during-faults.md): passes that name a dead relay, and redirects to a slow one
- [crash-herd](crash-herd.md): a herd that moves twice
- [upgrade](upgrade.md): from 0.1.0 to today under load, and a rollback
- [results](results.md): every scenario run at full scale
- [tests-without-fixes](tests-without-fixes.md): which regression tests fail without their fix

## Bugs

Each entry records one bug: who found it, its cause, the fix, its cost and its test. The README lists the [open ones](../README.md#known-issues).

### Revocations, keys and stored data

- Times of entries: [backdated-entries](bug-backdated-entries.md), [postdated-revocations](bug-postdated-revocations.md), [misdated-token](bug-misdated-token.md), [wrong-clock-without-stores](bug-wrong-clock-without-stores.md), [fast-issuer-escapes-revocation](bug-fast-issuer-escapes-revocation.md), [revocation-loses-its-instant](bug-revocation-loses-its-instant.md), [fast-issuer-waits-after-revocation](bug-fast-issuer-waits-after-revocation.md), [new-token-ends-restarted-show](bug-new-token-ends-restarted-show.md)
- Disks: [damaged-log-line](bug-damaged-log-line.md), [unsynced-acknowledgement](bug-unsynced-acknowledgement.md), [store-ignores-write-error](bug-store-ignores-write-error.md), [ready-without-show-log](bug-ready-without-show-log.md), [erased-stores-lose-entries](bug-erased-stores-lose-entries.md), [stores-ready-before-refill](bug-stores-ready-before-refill.md), [refill-refuses-joins](bug-refill-refuses-joins.md), [duplicate-log-entries](bug-duplicate-log-entries.md), [stalled-disk-blocks-revocation](bug-stalled-disk-blocks-revocation.md)
- Replication: [stale-relay-admits](bug-stale-relay-admits.md), [pause-counts-as-silence](bug-pause-counts-as-silence.md), [ready-during-store-copy](bug-ready-during-store-copy.md), [unready-gateway-issues-passes](bug-unready-gateway-issues-passes.md), [prepare-rejects-at-starting-gateway](bug-prepare-rejects-at-starting-gateway.md), [show-log-memory](bug-show-log-memory.md), [dead-peers-stop-spread](bug-dead-peers-stop-spread.md), [large-log-on-slow-link](bug-large-log-on-slow-link.md), [new-region-without-revocations](bug-new-region-without-revocations.md), [restart-copies-whole-log](bug-restart-copies-whole-log.md), [interrupted-first-copy](bug-interrupted-first-copy.md), [compaction-leaves-temporary-file](bug-compaction-leaves-temporary-file.md), [compaction-blocks-writes](bug-compaction-blocks-writes.md), [lease-before-backlog](bug-lease-before-backlog.md), [lease-refuses-valid-joins](bug-lease-refuses-valid-joins.md)
- Tokens, passes and stream keys: [revocation-by-text](bug-revocation-by-text.md), [revocation-ends-before-token](bug-revocation-ends-before-token.md), [token-key-removal](bug-token-key-removal.md), [stream-key-versions](bug-stream-key-versions.md), [stream-keys-share-a-digest](bug-stream-keys-share-a-digest.md), [old-stream-key-after-rotation](bug-old-stream-key-after-rotation.md), [jwks-key-id](bug-jwks-key-id.md), [pass-after-jwks-rotation](bug-pass-after-jwks-rotation.md), [expired-token-waits-for-key](bug-expired-token-waits-for-key.md)
- Key files and certificates: [mismatched-key-files](bug-mismatched-key-files.md), [region-added-during-rotation](bug-region-added-during-rotation.md), [first-rotation-misses-region](bug-first-rotation-misses-region.md), [retire-before-admissions](bug-retire-before-admissions.md), [expired-region-certificate](bug-expired-region-certificate.md), [truncated-chain](bug-truncated-chain.md), [refused-chain-loads-at-expiry](bug-refused-chain-loads-at-expiry.md), [damaged-pem-is-skipped](bug-damaged-pem-is-skipped.md), [root-added-after-start](bug-root-added-after-start.md), [ingest-certificate](bug-ingest-certificate.md)

### Cues and a show's state

- Posting a cue: [cue-reservation](bug-cue-reservation.md), [cue-contested-between-regions](bug-cue-contested-between-regions.md), [cue-confirmed-beside-another-content](bug-cue-confirmed-beside-another-content.md), [cues-of-one-millisecond](bug-cues-of-one-millisecond.md), [abandoned-cue-post](bug-abandoned-cue-post.md), [cue-id-reuse](bug-cue-id-reuse.md), [cue-size](bug-cue-size.md)
- Delivering a cue: [cue-during-upgrade](bug-cue-during-upgrade.md), [cues-without-stores](bug-cues-without-stores.md), [cue-before-end](bug-cue-before-end.md), [end-canceled-during-cue-wait](bug-end-canceled-during-cue-wait.md), [next-show-loses-last-cue](bug-next-show-loses-last-cue.md), [cue-in-largest-frame](bug-cue-in-largest-frame.md), [cue-age](bug-cue-age.md), [expired-cue-after-video-pause](bug-expired-cue-after-video-pause.md), [cue-frame-during-drain](bug-cue-frame-during-drain.md), [paused-browser-misses-last-cue](bug-paused-browser-misses-last-cue.md), [device-clock-step](bug-device-clock-step.md)
- False ends: [transit-feed-ends-show](bug-transit-feed-ends-show.md), [cut-off-machine-ends-shows](bug-cut-off-machine-ends-shows.md), [added-region-ends-shows](bug-added-region-ends-shows.md), [dead-peers-end-show](bug-dead-peers-end-show.md), [partition-ends-shows](bug-partition-ends-shows.md), [logged-generation-hides-host](bug-logged-generation-hides-host.md), [flapping-partition](bug-flapping-partition.md), [generation-beyond-a-partition](bug-generation-beyond-a-partition.md)
- Other wrong states and events: [crashed-host-stays-live](bug-crashed-host-stays-live.md), [paused-node-revives-show](bug-paused-node-revives-show.md), [new-relays-forget-shows](bug-new-relays-forget-shows.md), [cut-off-audience](bug-cut-off-audience.md), [count-after-partition](bug-count-after-partition.md), [live-after-end-and-pause](bug-live-after-end-and-pause.md), [audience-before-gossip](bug-audience-before-gossip.md), [no-gateway-no-event](bug-no-gateway-no-event.md), [end-lost-before-next-show](bug-end-lost-before-next-show.md), [end-below-dead-standby](bug-end-below-dead-standby.md), [end-on-issuers-clock](bug-end-on-issuers-clock.md), [old-disk-reopens-shows](bug-old-disk-reopens-shows.md), [webhook-with-two-bodies](bug-webhook-with-two-bodies.md), [forgotten-end-repetition](bug-forgotten-end-repetition.md), [drained-seeds-stop-ends](bug-drained-seeds-stop-ends.md), [not-started-after-restart](bug-not-started-after-restart.md), [not-started-without-stores](bug-not-started-without-stores.md)

### Hosts and ingest

- The order of hosts: [replaced-host-returns](bug-replaced-host-returns.md), [waiting-host-wins-in-upgrade](bug-waiting-host-wins-in-upgrade.md), [ended-host-stops-next-show](bug-ended-host-stops-next-show.md), [replaced-encoder-after-partition](bug-replaced-encoder-after-partition.md), [replaced-token-forgotten](bug-replaced-token-forgotten.md), [delayed-host-announcement](bug-delayed-host-announcement.md), [waiting-host-stops-leader](bug-waiting-host-stops-leader.md), [encoders-replace-each-other](bug-encoders-replace-each-other.md), [full-ingest-evicts-host](bug-full-ingest-evicts-host.md)
- Standbys: [standby-evicts-host](bug-standby-evicts-host.md), [standby-keeps-show](bug-standby-keeps-show.md), [host-returns-without-keyframe](bug-host-returns-without-keyframe.md), [standby-alternates-without-media](bug-standby-alternates-without-media.md), [slow-change-of-region](bug-slow-change-of-region.md), [stall-beside-distant-region](bug-stall-beside-distant-region.md), [silent-encoder-displaces-standby](bug-silent-encoder-displaces-standby.md), [standby-shares-origin](bug-standby-shares-origin.md), [outage-moves-host-to-standby](bug-outage-moves-host-to-standby.md)
- A host's connection: [dead-http-connection](bug-dead-http-connection.md), [host-stays-at-unreachable-origin](bug-host-stays-at-unreachable-origin.md), [browser-uplink-failure](bug-browser-uplink-failure.md), [long-round-trip-reconnects](bug-long-round-trip-reconnects.md), [host-skips-after-pause](bug-host-skips-after-pause.md), [repair-before-keyframe](bug-repair-before-keyframe.md), [session-lifetime-ends-host](bug-session-lifetime-ends-host.md)
- Ingest: [ingest-sync](bug-ingest-sync.md), [slow-video-stops-sound](bug-slow-video-stops-sound.md), [slow-video-moves-timeline](bug-slow-video-moves-timeline.md), [rtmp-formats](bug-rtmp-formats.md), [rtmp-aac-main](bug-rtmp-aac-main.md), [srt-audio-format-change](bug-srt-audio-format-change.md), [srt-surround-after-gap](bug-srt-surround-after-gap.md), [rtmp-message-disconnects](bug-rtmp-message-disconnects.md), [damaged-avc-extension](bug-damaged-avc-extension.md), [ingest-false-overload](bug-ingest-false-overload.md), [eased-ingest-limits](bug-eased-ingest-limits.md)

### Viewers

- Joins: [refusing-entry](bug-refusing-entry.md), [refusing-region](bug-refusing-region.md), [unresolved-home-region](bug-unresolved-home-region.md), [foreign-entry](bug-foreign-entry.md), [first-frame-beside-dead-region](bug-first-frame-beside-dead-region.md), [max-bitrate-at-join](bug-max-bitrate-at-join.md)
- Recovery: [address-family-change](bug-address-family-change.md), [move-with-expired-token](bug-move-with-expired-token.md), [failing-refresh-blocks-resume](bug-failing-refresh-blocks-resume.md), [own-pause-taken-for-silence](bug-own-pause-taken-for-silence.md), [suspension-reports-absent-host](bug-suspension-reports-absent-host.md), [lost-dns-query](bug-lost-dns-query.md), [unneeded-resume-delays-recovery](bug-unneeded-resume-delays-recovery.md), [resume-without-media](bug-resume-without-media.md), [resume-counts-two-round-trips](bug-resume-counts-two-round-trips.md), [leave-after-network-change](bug-leave-after-network-change.md), [long-gop-blocks-restart](bug-long-gop-blocks-restart.md)
- Slow links and TCP: [slow-uplink-never-settles](bug-slow-uplink-never-settles.md), [tcp-slow-link](bug-tcp-slow-link.md), [tcp-leave](bug-tcp-leave.md), [tcp-address-change](bug-tcp-address-change.md), [slow-video-after-suspension](bug-slow-video-after-suspension.md)
- Pause and Prepare: [frames-after-pause](bug-frames-after-pause.md), [stall-without-end](bug-stall-without-end.md), [token-refresh-loops](bug-token-refresh-loops.md)
- The session limit: [session-limit-restarts](bug-session-limit-restarts.md), [session-order-within-a-second](bug-session-order-within-a-second.md), [session-limit-lost-notice](bug-session-limit-lost-notice.md), [session-limit-only-device](bug-session-limit-only-device.md), [session-limit-stops-both](bug-session-limit-stops-both.md), [player-evicts-itself](bug-player-evicts-itself.md), [session-limit-delayed-reports](bug-session-limit-delayed-reports.md), [unconnected-session-evicts-viewer](bug-unconnected-session-evicts-viewer.md), [browser-session-age](bug-browser-session-age.md), [lower-epoch-survives](bug-lower-epoch-survives.md)
- Browser connections: [browser-rejoins-without-backoff](bug-browser-rejoins-without-backoff.md), [token-function](bug-token-function.md), [refused-pass-join-unanswered](bug-refused-pass-join-unanswered.md), [player-retries-late](bug-player-retries-late.md), [state-handler-exception](bug-state-handler-exception.md), [player-misses-close-reason](bug-player-misses-close-reason.md), [recovering-while-playing](bug-recovering-while-playing.md), [drain-closes-whep-without-room](bug-drain-closes-whep-without-room.md), [drain-at-low-frame-rate](bug-drain-at-low-frame-rate.md), [publisher-renditions](bug-publisher-renditions.md)
- What a browser shows: [black-picture-after-close](bug-black-picture-after-close.md), [no-sound-without-video](bug-no-sound-without-video.md), [drain-repeats-video](bug-drain-repeats-video.md), [show-state-after-token-expiry](bug-show-state-after-token-expiry.md), [slow-link-reported-as-absence](bug-slow-link-reported-as-absence.md), [full-screen-captions](bug-full-screen-captions.md), [long-cues-hide-caption](bug-long-cues-hide-caption.md), [player-page-claims](bug-player-page-claims.md), [player-page-lifecycle](bug-player-page-lifecycle.md), [stale-poster](bug-stale-poster.md), [stale-error-message](bug-stale-error-message.md)

### Relays and operation

- Membership and placement: [isolation-ends-early](bug-isolation-ends-early.md), [restart-at-new-address](bug-restart-at-new-address.md), [redirect-to-unreachable-relay](bug-redirect-to-unreachable-relay.md), [cut-off-filter-blocks-drain](bug-cut-off-filter-blocks-drain.md)
- Trees and links: [longer-route-suspends-video](bug-longer-route-suspends-video.md), [longer-route-during-loss](bug-longer-route-during-loss.md), [eased-link-limits](bug-eased-link-limits.md), [stopped-rendition](bug-stopped-rendition.md), [parent-address-family](bug-parent-address-family.md), [standby-third-copy](bug-standby-third-copy.md), [transit-parent-drain](bug-transit-parent-drain.md), [drain-of-root-in-transit](bug-drain-of-root-in-transit.md)
- Herds: [crash-herd](bug-crash-herd.md), [herd-without-spare-cpu](bug-herd-without-spare-cpu.md), [refusal-spends-ticket](bug-refusal-spends-ticket.md), [pause-taken-for-lost-quorum](bug-pause-taken-for-lost-quorum.md), [busy-relay-causes-tcp](bug-busy-relay-causes-tcp.md)
- Overload: [unanswered-in-deep-overload](bug-unanswered-in-deep-overload.md), [renditions-alternate-near-quota](bug-renditions-alternate-near-quota.md), [brownout-onset](bug-brownout-onset.md), [whep-fails-brownout](bug-whep-fails-brownout.md), [gradually-full-uplink](bug-gradually-full-uplink.md)
- Input and logs: [admin-input](bug-admin-input.md), [unfinished-requests-fill-gateway](bug-unfinished-requests-fill-gateway.md), [configuration-input](bug-configuration-input.md), [configuration-error-prints-url](bug-configuration-error-prints-url.md), [type-error-lacks-line](bug-type-error-lacks-line.md), [store-order](bug-store-order.md), [doctor-misses-gossip-conflict](bug-doctor-misses-gossip-conflict.md), [log-reader](bug-log-reader.md)
- Metrics and records: [false-refusal-alert](bug-false-refusal-alert.md), [no-alert-for-refused-offers](bug-no-alert-for-refused-offers.md), [relay-link-metrics](bug-relay-link-metrics.md), [sdk-metrics-without-a-host](bug-sdk-metrics-without-a-host.md), [browser-reports-outside-the-show](bug-browser-reports-outside-the-show.md), [watch-time-after-move](bug-watch-time-after-move.md)
- The status page: [status-page-unready-gateways](bug-status-page-unready-gateways.md), [status-page-after-outage](bug-status-page-after-outage.md), [drained-relay-listed-as-down](bug-drained-relay-listed-as-down.md), [status-from-cut-off-peer](bug-status-from-cut-off-peer.md), [down-list-after-restart](bug-down-list-after-restart.md)
- Tests and documents: [tests-without-ffmpeg](bug-tests-without-ffmpeg.md), [multi-host-test-ports](bug-multi-host-test-ports.md), [simulation-checks](bug-simulation-checks.md), [standby-test-reconnects](bug-standby-test-reconnects.md), [contradictory-documents](bug-contradictory-documents.md)
