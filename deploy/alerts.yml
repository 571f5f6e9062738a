# Prometheus alert rules for one node, with each of its machines scraped at its admin_listen as job "tally".
groups:
  - name: tally
    rules:
      - alert: TallyNodeDown
        expr: up{job="tally"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The node does not answer. After a failed write it exits; read its log.

      - alert: TallyNoQuorum
        expr: tally_live_nodes < tally_threshold
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: This node hears fewer nodes than a quorum. Compare with `tally status`.

      - alert: TallyMachineDisconnected
        expr: tally_machine_connected == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Machine {{ $labels.machine }} and its coordinator are not connected. Read the logs of both.

      - alert: TallyShardUnavailable
        expr: tally_shard_running == 0 or tally_shard_live_nodes < on (instance) group_left tally_threshold
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Shard {{ $labels.shard }} on machine {{ $labels.machine }} does not run, or hears no quorum.

      - alert: TallyRoundUndecryptable
        expr: tally_alarms{kind="key_share_shortage"} > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Too few live nodes hold key shares. Restore holders, or have the round cancelled.

      - alert: TallyArchiveMissing
        expr: tally_missing_archives > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The node has not restored the archive, receipts or documents of {{ $value }} rounds; read its log.

      - alert: TallyAwardsMissing
        expr: tally_missing_awards > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The node lacks the awards of {{ $value }} rounds. If no peer has them, the exchange must post them again.

      - alert: TallyKeyShareMarginLow
        expr: >
          tally_live_key_holders - tally_threshold < 3
          and on (instance) tally_state{phase=~"bidding|closing|decrypting"}
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Live holders of key shares exceed the threshold by {{ $value }}.

      - alert: TallyKeyShareMissing
        expr: tally_has_key_share == 0 and on (instance) tally_state{phase="bidding"}
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: This node has no usable key shares, and its peers have not repaired them.

      - alert: TallyStillRecovering
        expr: tally_recovering == 1 or tally_resuming == 1 or tally_shard_catching_up == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The node has not caught up since its start.

      - alert: TallyResultDelayed
        expr: >
          time() - tally_close_timestamp_seconds > 120
          and on (instance) tally_state{phase=~"closing|decrypting"}
        labels: { severity: critical }
        annotations:
          summary: There is no result two minutes after the close. `tally status` gives the reason.

      - alert: TallyProposalWaiting
        expr: tally_unapproved_proposals > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A proposal is not approved by this node. See `tally node proposals`.

      - alert: TallyClockOffset
        expr: abs(quantile without (peer) (0.5, tally_peer_clock_offset_seconds)) > 0.5
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: This node's clock is {{ $value }} s from the median peer's.

      - alert: TallyDiskSpaceLow
        expr: tally_data_available_bytes < 10e9 or tally_key_available_bytes < 20e6
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A full disk stops the node. Export ended rounds with `tally node export`.

      - alert: TallyDiskStalled
        expr: tally_disk_stalled == 1
        labels: { severity: critical }
        annotations:
          summary: A write or a read has waited over 5 s for a disk, so this node signs no receipt.

      - alert: TallySyncSlow
        expr: histogram_quantile(0.99, rate(tally_sync_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Syncs of the {{ $labels.directory }} directory take {{ $value }} s at p99.

      - alert: TallyVerificationBacklog
        expr: tally_verification_backlog > 20000
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Receipts are delayed because {{ $value }} items wait for verification.

      - alert: TallyMisbehavingNode
        expr: tally_faulty_nodes > 0
        labels: { severity: critical }
        annotations:
          summary: A node sent invalid key or decryption material. `tally status` names it.

      - alert: TallyOutageHold
        expr: tally_outage_hold == 1
        labels: { severity: critical }
        annotations:
          summary: An outage at the close holds the result. Ask the exchange to extend, cancel or release.

      - alert: TallyConnectionsNearLimit
        expr: tally_api_connections > 0.8 * tally_api_max_connections
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Clients hold {{ $value }} connections. At the limit, idle ones are closed.

      - alert: TallyApiAtLimit
        expr: increase(tally_api_refusals_total[5m]) + increase(tally_api_evictions_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: Clients were refused or disconnected at api.{{ $labels.limit }}. The log names the address.

      - alert: TallyHandshakesFailing
        expr: rate(tally_api_failed_handshakes_total[5m]) > 1 + rate(tally_api_handshakes_total[5m])
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Most TLS handshakes with clients fail. Check the API's certificate.

      - alert: TallyCertificateExpiring
        expr: tally_alarms{kind="certificate_expiring"} > 0
        labels: { severity: warning }
        annotations:
          summary: Renew the API's certificate, and run `systemctl reload tally-node`.

      - alert: TallyAlarm
        expr: tally_alarms{kind!~"certificate_expiring|key_share_shortage|shard_unavailable"} > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: This node reports {{ $labels.kind }}. `tally node check` gives the cause.
