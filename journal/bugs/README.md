# Bugs

Each entry records one bug: who found it, its cause, the fix, its cost and its test. The manual lists the [open ones](../../docs/known-issues.md).

## Revocations, keys and stored data

- Times of entries: [backdated-entries](backdated-entries.md), [postdated-revocations](postdated-revocations.md), [misdated-token](misdated-token.md), [wrong-clock-without-stores](wrong-clock-without-stores.md), [fast-issuer-escapes-revocation](fast-issuer-escapes-revocation.md), [revocation-loses-its-instant](revocation-loses-its-instant.md), [fast-issuer-waits-after-revocation](fast-issuer-waits-after-revocation.md), [new-token-ends-restarted-show](new-token-ends-restarted-show.md)
- Disks: [damaged-log-line](damaged-log-line.md), [unsynced-acknowledgement](unsynced-acknowledgement.md), [store-ignores-write-error](store-ignores-write-error.md), [ready-without-show-log](ready-without-show-log.md), [erased-stores-lose-entries](erased-stores-lose-entries.md), [stores-ready-before-refill](stores-ready-before-refill.md), [refill-refuses-joins](refill-refuses-joins.md), [duplicate-log-entries](duplicate-log-entries.md), [stalled-disk-blocks-revocation](stalled-disk-blocks-revocation.md)
- Replication: [stale-relay-admits](stale-relay-admits.md), [pause-counts-as-silence](pause-counts-as-silence.md), [ready-during-store-copy](ready-during-store-copy.md), [unready-gateway-issues-passes](unready-gateway-issues-passes.md), [prepare-rejects-at-starting-gateway](prepare-rejects-at-starting-gateway.md), [show-log-memory](show-log-memory.md), [dead-peers-stop-spread](dead-peers-stop-spread.md), [large-log-on-slow-link](large-log-on-slow-link.md), [new-region-without-revocations](new-region-without-revocations.md), [restart-copies-whole-log](restart-copies-whole-log.md), [interrupted-first-copy](interrupted-first-copy.md), [compaction-leaves-temporary-file](compaction-leaves-temporary-file.md), [compaction-blocks-writes](compaction-blocks-writes.md), [lease-before-backlog](lease-before-backlog.md), [lease-refuses-valid-joins](lease-refuses-valid-joins.md)
- Tokens, passes and stream keys: [revocation-by-text](revocation-by-text.md), [revocation-ends-before-token](revocation-ends-before-token.md), [token-key-removal](token-key-removal.md), [stream-key-versions](stream-key-versions.md), [stream-keys-share-a-digest](stream-keys-share-a-digest.md), [old-stream-key-after-rotation](old-stream-key-after-rotation.md), [jwks-key-id](jwks-key-id.md), [pass-after-jwks-rotation](pass-after-jwks-rotation.md), [expired-token-waits-for-key](expired-token-waits-for-key.md)
- Key files and certificates: [mismatched-key-files](mismatched-key-files.md), [region-added-during-rotation](region-added-during-rotation.md), [first-rotation-misses-region](first-rotation-misses-region.md), [retire-before-admissions](retire-before-admissions.md), [expired-region-certificate](expired-region-certificate.md), [truncated-chain](truncated-chain.md), [refused-chain-loads-at-expiry](refused-chain-loads-at-expiry.md), [damaged-pem-is-skipped](damaged-pem-is-skipped.md), [root-added-after-start](root-added-after-start.md), [ingest-certificate](ingest-certificate.md)

## Cues and a show's state

The [registry](../registry.md) has replaced the mechanisms and the tests that the earlier entries here and on the order of hosts name.
[first-registry-faults](first-registry-faults.md) says which of their open cases are gone, and which remain.

- Posting a cue: [cue-reservation](cue-reservation.md), [cue-contested-between-regions](cue-contested-between-regions.md), [cue-confirmed-beside-another-content](cue-confirmed-beside-another-content.md), [cues-of-one-millisecond](cues-of-one-millisecond.md), [abandoned-cue-post](abandoned-cue-post.md), [cue-id-reuse](cue-id-reuse.md), [cue-size](cue-size.md)
- Delivering a cue: [cue-during-upgrade](cue-during-upgrade.md), [cues-without-stores](cues-without-stores.md), [cue-before-end](cue-before-end.md), [end-canceled-during-cue-wait](end-canceled-during-cue-wait.md), [next-show-loses-last-cue](next-show-loses-last-cue.md), [cue-in-largest-frame](cue-in-largest-frame.md), [cue-age](cue-age.md), [expired-cue-after-video-pause](expired-cue-after-video-pause.md), [cue-frame-during-drain](cue-frame-during-drain.md), [paused-browser-misses-last-cue](paused-browser-misses-last-cue.md), [device-clock-step](device-clock-step.md)
- False ends: [transit-feed-ends-show](transit-feed-ends-show.md), [cut-off-machine-ends-shows](cut-off-machine-ends-shows.md), [added-region-ends-shows](added-region-ends-shows.md), [dead-peers-end-show](dead-peers-end-show.md), [partition-ends-shows](partition-ends-shows.md), [logged-generation-hides-host](logged-generation-hides-host.md), [flapping-partition](flapping-partition.md), [generation-beyond-a-partition](generation-beyond-a-partition.md)
- Other wrong states and events: [crashed-host-stays-live](crashed-host-stays-live.md), [paused-node-revives-show](paused-node-revives-show.md), [new-relays-forget-shows](new-relays-forget-shows.md), [cut-off-audience](cut-off-audience.md), [count-after-partition](count-after-partition.md), [live-after-end-and-pause](live-after-end-and-pause.md), [audience-before-gossip](audience-before-gossip.md), [no-gateway-no-event](no-gateway-no-event.md), [end-lost-before-next-show](end-lost-before-next-show.md), [end-below-dead-standby](end-below-dead-standby.md), [end-on-issuers-clock](end-on-issuers-clock.md), [old-disk-reopens-shows](old-disk-reopens-shows.md), [webhook-with-two-bodies](webhook-with-two-bodies.md), [forgotten-end-repetition](forgotten-end-repetition.md), [drained-seeds-stop-ends](drained-seeds-stop-ends.md), [not-started-after-restart](not-started-after-restart.md), [not-started-without-stores](not-started-without-stores.md)

## Hosts and ingest

- The order of hosts: [replaced-host-returns](replaced-host-returns.md), [waiting-host-wins-in-upgrade](waiting-host-wins-in-upgrade.md), [ended-host-stops-next-show](ended-host-stops-next-show.md), [replaced-encoder-after-partition](replaced-encoder-after-partition.md), [replaced-token-forgotten](replaced-token-forgotten.md), [delayed-host-announcement](delayed-host-announcement.md), [waiting-host-stops-leader](waiting-host-stops-leader.md), [encoders-replace-each-other](encoders-replace-each-other.md), [full-ingest-evicts-host](full-ingest-evicts-host.md)
- Standbys: [standby-evicts-host](standby-evicts-host.md), [standby-keeps-show](standby-keeps-show.md), [host-returns-without-keyframe](host-returns-without-keyframe.md), [standby-alternates-without-media](standby-alternates-without-media.md), [slow-change-of-region](slow-change-of-region.md), [stall-beside-distant-region](stall-beside-distant-region.md), [silent-encoder-displaces-standby](silent-encoder-displaces-standby.md), [standby-shares-origin](standby-shares-origin.md), [outage-moves-host-to-standby](outage-moves-host-to-standby.md)
- A host's connection: [dead-http-connection](dead-http-connection.md), [host-stays-at-unreachable-origin](host-stays-at-unreachable-origin.md), [browser-uplink-failure](browser-uplink-failure.md), [long-round-trip-reconnects](long-round-trip-reconnects.md), [host-skips-after-pause](host-skips-after-pause.md), [repair-before-keyframe](repair-before-keyframe.md), [session-lifetime-ends-host](session-lifetime-ends-host.md)
- Ingest: [ingest-sync](ingest-sync.md), [slow-video-stops-sound](slow-video-stops-sound.md), [slow-video-moves-timeline](slow-video-moves-timeline.md), [rtmp-formats](rtmp-formats.md), [rtmp-aac-main](rtmp-aac-main.md), [srt-audio-format-change](srt-audio-format-change.md), [srt-surround-after-gap](srt-surround-after-gap.md), [rtmp-message-disconnects](rtmp-message-disconnects.md), [damaged-avc-extension](damaged-avc-extension.md), [ingest-false-overload](ingest-false-overload.md), [eased-ingest-limits](eased-ingest-limits.md)

## Viewers

- Joins: [refusing-entry](refusing-entry.md), [refusing-region](refusing-region.md), [unresolved-home-region](unresolved-home-region.md), [foreign-entry](foreign-entry.md), [first-frame-beside-dead-region](first-frame-beside-dead-region.md), [max-bitrate-at-join](max-bitrate-at-join.md)
- Recovery: [address-family-change](address-family-change.md), [move-with-expired-token](move-with-expired-token.md), [failing-refresh-blocks-resume](failing-refresh-blocks-resume.md), [own-pause-taken-for-silence](own-pause-taken-for-silence.md), [suspension-reports-absent-host](suspension-reports-absent-host.md), [lost-dns-query](lost-dns-query.md), [unneeded-resume-delays-recovery](unneeded-resume-delays-recovery.md), [resume-without-media](resume-without-media.md), [resume-counts-two-round-trips](resume-counts-two-round-trips.md), [leave-after-network-change](leave-after-network-change.md), [long-gop-blocks-restart](long-gop-blocks-restart.md)
- Slow links and TCP: [slow-uplink-never-settles](slow-uplink-never-settles.md), [tcp-slow-link](tcp-slow-link.md), [tcp-leave](tcp-leave.md), [tcp-address-change](tcp-address-change.md), [slow-video-after-suspension](slow-video-after-suspension.md)
- Pause and Prepare: [frames-after-pause](frames-after-pause.md), [stall-without-end](stall-without-end.md), [token-refresh-loops](token-refresh-loops.md)
- The session limit: [session-limit-restarts](session-limit-restarts.md), [session-order-within-a-second](session-order-within-a-second.md), [session-limit-lost-notice](session-limit-lost-notice.md), [session-limit-only-device](session-limit-only-device.md), [session-limit-stops-both](session-limit-stops-both.md), [player-evicts-itself](player-evicts-itself.md), [session-limit-delayed-reports](session-limit-delayed-reports.md), [unconnected-session-evicts-viewer](unconnected-session-evicts-viewer.md), [browser-session-age](browser-session-age.md), [lower-epoch-survives](lower-epoch-survives.md)
- Browser connections: [browser-rejoins-without-backoff](browser-rejoins-without-backoff.md), [token-function](token-function.md), [refused-pass-join-unanswered](refused-pass-join-unanswered.md), [player-retries-late](player-retries-late.md), [state-handler-exception](state-handler-exception.md), [player-misses-close-reason](player-misses-close-reason.md), [recovering-while-playing](recovering-while-playing.md), [drain-closes-whep-without-room](drain-closes-whep-without-room.md), [drain-at-low-frame-rate](drain-at-low-frame-rate.md), [publisher-renditions](publisher-renditions.md), [browser-assumptions](browser-assumptions.md), [dead-track-unnoticed](dead-track-unnoticed.md)
- What a browser shows: [black-picture-after-close](black-picture-after-close.md), [no-sound-without-video](no-sound-without-video.md), [drain-repeats-video](drain-repeats-video.md), [show-state-after-token-expiry](show-state-after-token-expiry.md), [slow-link-reported-as-absence](slow-link-reported-as-absence.md), [full-screen-captions](full-screen-captions.md), [long-cues-hide-caption](long-cues-hide-caption.md), [player-page-claims](player-page-claims.md), [player-page-lifecycle](player-page-lifecycle.md), [stale-poster](stale-poster.md), [stale-error-message](stale-error-message.md), [messages-need-frames](messages-need-frames.md), [absent-video-counts-as-stall](absent-video-counts-as-stall.md)

## Relays and operation

- Membership and placement: [isolation-ends-early](isolation-ends-early.md), [restart-at-new-address](restart-at-new-address.md), [redirect-to-unreachable-relay](redirect-to-unreachable-relay.md), [cut-off-filter-blocks-drain](cut-off-filter-blocks-drain.md)
- Trees and links: [longer-route-suspends-video](longer-route-suspends-video.md), [longer-route-during-loss](longer-route-during-loss.md), [eased-link-limits](eased-link-limits.md), [stopped-rendition](stopped-rendition.md), [parent-address-family](parent-address-family.md), [standby-third-copy](standby-third-copy.md), [transit-parent-drain](transit-parent-drain.md), [drain-of-root-in-transit](drain-of-root-in-transit.md)
- Herds: [crash-herd](crash-herd.md), [herd-without-spare-cpu](herd-without-spare-cpu.md), [refusal-spends-ticket](refusal-spends-ticket.md), [pause-taken-for-lost-quorum](pause-taken-for-lost-quorum.md), [busy-relay-causes-tcp](busy-relay-causes-tcp.md)
- Overload: [unanswered-in-deep-overload](unanswered-in-deep-overload.md), [renditions-alternate-near-quota](renditions-alternate-near-quota.md), [brownout-onset](brownout-onset.md), [whep-fails-brownout](whep-fails-brownout.md), [gradually-full-uplink](gradually-full-uplink.md)
- Input and logs: [admin-input](admin-input.md), [unfinished-requests-fill-gateway](unfinished-requests-fill-gateway.md), [configuration-input](configuration-input.md), [configuration-error-prints-url](configuration-error-prints-url.md), [type-error-lacks-line](type-error-lacks-line.md), [store-order](store-order.md), [doctor-misses-gossip-conflict](doctor-misses-gossip-conflict.md), [log-reader](log-reader.md)
- Metrics and records: [false-refusal-alert](false-refusal-alert.md), [no-alert-for-refused-offers](no-alert-for-refused-offers.md), [relay-link-metrics](relay-link-metrics.md), [sdk-metrics-without-a-host](sdk-metrics-without-a-host.md), [browser-reports-outside-the-show](browser-reports-outside-the-show.md), [watch-time-after-move](watch-time-after-move.md)
- The status page: [status-page-unready-gateways](status-page-unready-gateways.md), [status-page-after-outage](status-page-after-outage.md), [drained-relay-listed-as-down](drained-relay-listed-as-down.md), [status-from-cut-off-peer](status-from-cut-off-peer.md), [down-list-after-restart](down-list-after-restart.md)
- Tests and documents: [tests-without-ffmpeg](tests-without-ffmpeg.md), [multi-host-test-ports](multi-host-test-ports.md), [simulation-checks](simulation-checks.md), [standby-test-reconnects](standby-test-reconnects.md), [contradictory-documents](contradictory-documents.md)
