# Targets need the label `site`, as in prometheus.yaml. A page means that clients or data suffer now; a ticket can wait for the morning.
groups:
  - name: decant
    rules:
      # A 503 not-yet is no failure.
      - alert: DecantRequestsFail
        expr: |
          (sum by (site) (rate(decant_http_requests_seconds_count{status=~"5..", route!="/readyz"}[5m]))
            - (sum by (site) (rate(decant_not_yet_total{kind="request"}[5m])) or 0 * sum by (site) (decant_http_requests_seconds_count)))
            / sum by (site) (rate(decant_http_requests_seconds_count[5m])) > 0.001
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Over 0.1% of requests in {{ $labels.site }} end in a 5xx. The servers log each as request-failed, with what did not answer."

      # A batch gets a 200 even if each of its ops fails.
      - alert: DecantBatchOpsFail
        expr: |
          (sum by (site) (rate(decant_batch_ops_total{status=~"5.."}[5m]))
            - (sum by (site) (rate(decant_not_yet_total{kind="op"}[5m])) or 0 * sum by (site) (decant_batch_ops_total)))
            / sum by (site) (rate(decant_batch_ops_total[5m])) > 0.001
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Over 0.1% of the ops in batches in {{ $labels.site }} end in a 5xx. The servers log each as request-failed, with what did not answer."

      # A token that is over its rate is no overload.
      - alert: DecantOverloaded
        expr: |
          (sum by (site) (rate(decant_http_requests_seconds_count{status="429"}[5m])) - sum by (site) (rate(decant_rate_limited_total[5m])))
            / sum by (site) (rate(decant_http_requests_seconds_count[5m])) > 0.01
            or sum by (site) (rate(decant_batch_ops_total{status="429"}[5m]))
            / sum by (site) (rate(decant_batch_ops_total[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} refuses over 1% of requests, or of the ops in batches. Add servers if their loops lag, and storage nodes if not."

      - alert: DecantCorruptRow
        expr: |
          sum by (site) (increase(decant_events_total{event=~"corrupt-row|fact-unreadable"}[15m])) > 0
            or sum by (site) (increase(decant_http_internal_errors_total[15m])) > 0
            or sum by (site) (increase(decant_batch_ops_total{status="500"}[15m])) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} met a bad checksum, or a request failed with a 500. The log names the key or the request."

      - alert: DecantDiskFilling
        expr: |
          max by (site, ring, node) ((decant_node_disk_size_bytes - decant_node_disk_free_bytes) / decant_node_disk_size_bytes) > 0.75
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Storage node {{ $labels.node }} is over 75% full, and compaction needs room."

      - alert: DecantDiskNearlyFull
        expr: |
          max by (site, ring, node) ((decant_node_disk_size_bytes - decant_node_disk_free_bytes) / decant_node_disk_size_bytes) > 0.9
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Storage node {{ $labels.node }} is over 90% full, and refuses writes from 97%. Its replicas are moving, if another disk has room for them."

      - alert: DecantNoRoomToRebuild
        expr: min by (site, ring) (decant_ring_replicas_without_room) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "If a node of ring {{ $labels.ring }} in {{ $labels.site }} died, some of its replicas would fit on no other disk. Apply `decant plan rebalance`, or add nodes."

      - alert: DecantFeedBehind
        expr: min by (site, feed) (decant_feed_lag_seconds) > 24 * 3600
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Feed {{ $labels.feed }} in {{ $labels.site }} is over a day behind, and expires at seven. Start its readers, add more, or delete it."

      - alert: DecantRingOutage
        expr: max by (site, ring) (decant_ring_failures_to_outage) == 0
        labels: {severity: page}
        annotations:
          summary: "Ring {{ $labels.ring }} has lost a quorum in {{ $labels.site }}, and requests fail. `decant node list` names the nodes."

      # Each mover reports, and one that is isolated sees every node as down. So these go by the mover that sees most.
      - alert: DecantNodeDown
        expr: max by (site, ring, node) (decant_node_up + decant_node_catching_up) == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Storage node {{ $labels.node }} has been down for 15 minutes. Start it again, or remove it."

      # A dead node's replicas are rebuilt unasked. This allows that the time for 500 GB at 50 MB/s.
      - alert: DecantRingAtRisk
        expr: min by (site, ring) (decant_ring_at_risk_seconds) > 3 * 3600
        labels: {severity: page}
        annotations:
          summary: "A group of ring {{ $labels.ring }} in {{ $labels.site }} has been one fault from losing its quorum for 3 hours. `decant node list` names the nodes."

      - alert: DecantReplicaSetAside
        expr: max by (site, node) (max_over_time(decant_node_files_set_aside[1h])) > 0 or sum by (site) (increase(decant_events_total{event="replica-set-aside"}[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A storage node in {{ $labels.site }} has found a replica damaged, and rebuilds it. Check the disk of the node that logged replica-set-aside."

      - alert: DecantReplicasDiffered
        expr: sum by (site) (increase(decant_events_total{event="replicas-differed"}[15m])) > 0
        labels: {severity: page}
        annotations:
          summary: "A replica in {{ $labels.site }} lacked rows that no log accounts for, and has fetched them. Keep its node's log, and report it as a bug."

      - alert: DecantShardLost
        expr: sum by (site) (increase(decant_events_total{event="shard-lost"}[15m])) > 0
        labels: {severity: page}
        annotations:
          summary: "No site has a shard of some table, and its requests fail in {{ $labels.site }}. The movers' log names it."

      - alert: DecantSiteSilent
        expr: max by (of) (decant_site_report_age_seconds) > 60
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Some site has no report from {{ $labels.of }}: it is cut off, or has no mover. Moves wait, and documents are still served."

      # Without its catalog a site can check no token, so the metrics of the rules above vanish just when they matter.
      - alert: DecantSiteUnseen
        expr: max by (site) (up{job="decant"}) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No server or mover in {{ $labels.site }} gives its metrics. The catalog's ring may have lost its quorum, or this token has ended."

      - alert: DecantNotReady
        expr: decant_ready == 0 or up{job="decant"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down, or cannot reach its site's catalog."

      - alert: DecantMoveStuck
        expr: sum by (site) (rate(decant_events_total{event=~"step-failed|corrupt-row"}[5m])) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "A step of a move keeps failing in {{ $labels.site }}. `decant move list` says what it waits for."

      # The queue, the copy and an operator may rightly take hours.
      - alert: DecantMoveWaits
        expr: |
          max by (step) (decant_move_step_age_seconds{step!~"queued|created|operator"}) > 1800
            or max by (step) (decant_move_step_age_seconds) > 24 * 3600
            or max by (step) (decant_move_step_age_seconds{step=~"queued|created"}) > 1800
            and on () sum(increase(decant_copied_bytes_total[30m])) == 0
        labels: {severity: ticket}
        annotations:
          summary: "A move has long been at the step '{{ $labels.step }}'. `decant move list` says what it waits for."

      - alert: DecantSitesDisagree
        expr: min by (placement) (decant_agreement_age_seconds) > 300
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Writes to {{ $labels.placement }} may take over 5 minutes to reach every site, and would be lost with theirs. `decant status` says why."

      - alert: DecantArchiveUnreadable
        expr: sum by (site) (increase(decant_events_total{event="archive-unreadable"}[5m])) > 3
        labels: {severity: page}
        annotations:
          summary: "Archived tables get 503 in {{ $labels.site }}: their bucket does not answer, or has lost an object. The nodes' logs name it."

      - alert: DecantBucketUnclaimed
        expr: sum by (site) (increase(decant_events_total{event="bucket-unclaimed"}[10m])) > 3
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.site }} deletes nothing from a bucket, and erasures wait, as this cluster may run on copies of another's disks. If it is the original, run `decant bucket claim`."

      - alert: DecantBackupLate
        expr: min by (backup) (decant_backup_age_seconds) > 2 * max by (backup) (decant_backup_interval_seconds) + 3600
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The backup {{ $labels.backup }} has missed two points. `decant backup points` says what it waits for."

      - alert: DecantBackupNotPruned
        expr: sum by (site) (increase(decant_events_total{event="pruning-failed"}[13h])) > 1.5
        labels: {severity: ticket}
        annotations:
          summary: "A backup of {{ $labels.site }} keeps points or rows beyond its keep. `decant backup schedules` says why."

      - alert: DecantBackupDamaged
        expr: sum by (site) (increase(decant_events_total{event="backup-damaged"}[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A bucket has lost, changed or frozen an object of a backup of {{ $labels.site }}, so earlier points may not restore. The movers' logs name it."

      - alert: DecantLeasesLapse
        expr: increase(decant_events_total{event="lease-lapsed"}[1h]) > 3
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps losing its lease: it pauses, or the catalog's ring is slow."

      - alert: DecantInvariantBroken
        expr: increase(decant_events_total{event="invariant-broken"}[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} met a bug, and halted one move or request. Please report its log line."
