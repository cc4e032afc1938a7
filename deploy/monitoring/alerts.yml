groups:
  - name: liverelay
    rules:
      - alert: LiverelayNodeDown
        expr: up{job="liverelay"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: LiverelayNodeNotReady
        expr: liverelay_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /readyz endpoint gives the reason."
      - alert: LiverelayRelayUnreachable
        expr: max by (region, relay) (liverelay_gateway_relay_unreachable) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.relay }} does not answer at its relay.advertise address. Check that address and its firewall."
      - alert: LiverelayRelayIsolated
        expr: liverelay_isolated == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the other nodes of its region, and serves nobody."
      - alert: LiverelayLinkFull
        expr: avg_over_time(liverelay_child_link_suspended_shows[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} withholds video from a child relay, because the path to it is full."
      - alert: LiverelayStoreQuorumLost
        expr: (sum by (region) (liverelay_store_voting) or 0 * count by (region) (up{job="liverelay"})) < 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Fewer than two store replicas vote in {{ $labels.region }}. Every resume falls back to a full handshake."
      - alert: LiverelayRegistryUnavailable
        expr: max by (region) (liverelay_registry_connected) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node in {{ $labels.region }} reaches the registry's leader. Cues fail and webhooks wait. Run liverelay shows status."
      - alert: LiverelayVoterNotVoting
        expr: count without (state) (liverelay_registry_voter_state{state!~"leader|follower"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not vote in the registry. liverelay shows status gives the reason."
      - alert: LiverelayVoterUnreachable
        expr: liverelay_registry_unreachable_voters > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no link to another voter. Restart no voter until that one is back."
      - alert: LiverelayRegistryLeaderUnstable
        expr: increase(liverelay_registry_leader_changes_total[15m]) > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sees frequent elections. Check the voters' disks, CPU and network."
      - alert: LiverelayStoreCallsFailing
        expr: rate(liverelay_store_client_calls_total{result="no_quorum"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets no store quorum within the deadline."
      - alert: LiverelayRevocationsNotSaved
        expr: liverelay_revocations_saved == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write to node.state_directory, and would need another node to restart."
      - alert: LiverelayRegionNearCapacity
        expr: sum by (region) (liverelay_viewers) / sum by (region) (liverelay_viewer_capacity * liverelay_ready) > 0.8 or avg by (region) (liverelay_utilization_ratio unless on (instance) liverelay_availability{reason="origin_only"}) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} uses over 80% of its capacity. Add relays."
      - alert: LiverelayRelayOverloaded
        expr: max_over_time(liverelay_overload_step[1m]) >= 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} moves or degrades viewers. If other relays have spare capacity, check its CPU quota, stolen time and link. Otherwise add relays."
      - alert: LiverelayRelayLagging
        expr: max_over_time(liverelay_lag_seconds[2m]) >= 0.016
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps pausing, so new viewers avoid it. Check its CPU quota and stolen time, or replace its machine."
      - alert: LiverelayVideoSuspended
        expr: sum by (region) (liverelay_degraded_viewers{service="audio_only"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} viewers in {{ $labels.region }} get only sound, because the relays lack CPU time. Add relays."
      - alert: LiverelayJoinsRefused
        expr: sum by (region) (rate(liverelay_responses_total{status="retry_after"}[1m])) > 1 or sum by (region) (rate(liverelay_gateway_refused_joins_total[1m])) > 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Relays or gateways in {{ $labels.region }} refuse viewers with a retry-after."
      - alert: LiverelayFirstFrameSlow
        expr: histogram_quantile(0.99, sum by (region, le) (rate(liverelay_viewer_first_frame_seconds_bucket[5m]))) > 1.5 and sum by (region) (rate(liverelay_viewer_first_frame_seconds_count[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 time to first frame in {{ $labels.region }} exceeds 1.5 s."
      - alert: LiverelayPlaybackFreezing
        expr: sum by (region) (rate(liverelay_viewer_freeze_seconds_total[5m])) / (sum by (region) (rate(liverelay_viewer_watch_seconds_total[5m])) > 20) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Video is frozen for over 2% of the watch time in {{ $labels.region }}."
      - alert: LiverelaySendDrops
        expr: rate(liverelay_send_drops_total[5m]) / rate(liverelay_sent_datagrams_total[5m]) > 0.001
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops over 0.1% of its outgoing datagrams. Check its link, its transmit queue (tc -s qdisc) and its UDP buffers."
      - alert: LiverelayReceiveDrops
        expr: rate(liverelay_receive_drops_total[5m]) / (rate(liverelay_received_datagrams_total[5m]) > 100) > 0.001
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops over 0.1% of its incoming datagrams. Check its CPU load and its UDP buffers."
      - alert: LiverelayPacketLossHigh
        expr: rate(liverelay_native_lost_packets_total[5m]) / (rate(liverelay_native_sent_packets_total[5m]) > 2000) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of the packets from {{ $labels.instance }} to peers of kind {{ $labels.kind }} are lost. Check its network."
      - alert: LiverelayHandshakesFailing
        expr: (sum by (instance, kind) (rate(liverelay_handshake_failures_total[5m])) > 0.1) > 0.5 * sum by (instance, kind) (rate(liverelay_joins_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over a third of the {{ $labels.kind }} handshakes at {{ $labels.instance }} fail. Check that its replies reach clients."
      - alert: LiverelayMembershipDisagrees
        expr: max by (region) (liverelay_members) != min by (region) (liverelay_members)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Nodes in {{ $labels.region }} have different member counts. Check the gossip ports."
      - alert: LiverelayKeyRevisionsDiffer
        expr: max by (region) (liverelay_key_revision) != min by (region) (liverelay_key_revision)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Nodes in {{ $labels.region }} have different key files. Do not start the next rotation phase."
      - alert: LiverelayKeyReloadFailing
        expr: rate(liverelay_key_reload_failures_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot read a key file, and would fail to restart."
      - alert: LiverelayClockOffset
        expr: abs(liverelay_clock_offset_seconds) > 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the stores' by {{ $value | humanizeDuration }}. It misjudges the expiry of tokens and tickets."
      - alert: LiverelayGatewayCertificateExpiring
        expr: liverelay_gateway_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The HTTPS certificate of {{ $labels.instance }} has expired, or will within 14 days. Renew gateway.tls_certificate_file."
      - alert: LiverelayIngestCertificateExpiring
        expr: liverelay_ingest_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} has expired, or will within 14 days. Renew --tls-certificate-file."
      - alert: LiverelayCertificateExpiring
        expr: min by (region) (liverelay_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        for: 1h
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.region }} expires within 30 days. Rotate the keys."
  - name: liverelay-ingest
    rules:
      - alert: LiverelayIngestOverloaded
        expr: increase(liverelay_ingest_overloads_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks the CPU for its shows, whose viewers get freezes and a lower quality. Add CPU or lower --max-shows."
      - alert: LiverelayIngestRefusingHosts
        expr: increase(liverelay_ingest_refusals_total{reason=~"full|unavailable"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Sellers cannot go live at {{ $labels.instance }} ({{ $labels.reason }}). Add an ingest server, or check the gateway."
      - alert: LiverelayIngestShowsFailing
        expr: increase(liverelay_ingest_failures_total[10m]) > 5
        labels: {severity: warning}
        annotations:
          summary: "Shows at {{ $labels.instance }} keep ending with errors. Its log has the reasons."
  - name: liverelay-egress
    rules:
      - alert: LiverelayRecordingUploadsDelayed
        expr: liverelay_egress_queue_age_seconds > 120
        labels: {severity: warning}
        annotations:
          summary: "Segments wait at {{ $labels.instance }}, so replays and clips are behind. Check the storage; the server's log has the error."
      - alert: LiverelayRecordingQueueFilling
        expr: liverelay_egress_queue_bytes > 0.5 * liverelay_egress_queue_limit_bytes
        labels: {severity: critical}
        annotations:
          summary: "The queue of {{ $labels.instance }} is over half full. Recordings get gaps once it is full. Restore the storage."
      - alert: LiverelayRecordingSegmentsDropped
        expr: increase(liverelay_egress_dropped_segments_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has dropped segments. Check its disk, egress.max_queue_mib and the storage."
      - alert: LiverelayRecordingWithoutStandby
        expr: count by (region) (liverelay_egress_recorded_shows) == 1 and sum by (region) (liverelay_egress_recorded_shows) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} has one egress server, whose crash would leave gaps in the recordings. Start another."
      - alert: LiverelayRecordingMaintenanceFailing
        expr: increase(liverelay_egress_maintenance_failures_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot send recording.ready or delete old recordings. Check the storage and the registry."
      - alert: LiverelayEgressRefusingRequests
        expr: sum by (instance) (rate(liverelay_egress_requests_total{code="503"}[5m])) > 0.05 * sum by (instance) (rate(liverelay_egress_requests_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses over 5% of its requests. Add egress servers, or check the storage."
      - alert: LiverelayEgressCertificateExpiring
        expr: liverelay_egress_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The HTTPS certificate of {{ $labels.instance }} has expired, or will within 14 days. Renew egress.tls_certificate_file."
