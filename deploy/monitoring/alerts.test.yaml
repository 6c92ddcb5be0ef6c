# promtool test rules alerts.test.yaml
rule_files: [alerts.yaml]
tests:
  - name: one site fails 1% of its requests, and another only its readiness checks
    interval: 1m
    input_series:
      - {series: 'decant_http_requests_seconds_count{site="a", route="/v1/batch", status="200"}', values: 0+9900x20}
      - {series: 'decant_http_requests_seconds_count{site="a", route="/v1/batch", status="503"}', values: 0+100x20}
      - {series: 'decant_http_requests_seconds_count{site="b", route="/v1/batch", status="200"}', values: 0+9900x20}
      - {series: 'decant_http_requests_seconds_count{site="b", route="/readyz", status="503"}', values: 0+100x20}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="DecantRequestsFail", site="a"}', value: 1}]

  - name: a route's first 500, whose series begins with it
    interval: 1m
    input_series:
      - {series: 'decant_http_requests_seconds_count{site="a", route="/v1/batch", status="500"}', values: _x10 1+0x10}
      - {series: 'decant_http_internal_errors_total{site="a"}', values: 0+0x9 1+0x10}
      - {series: 'decant_http_internal_errors_total{site="b"}', values: 3+0x20}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="DecantCorruptRow", site="a"}', value: 1}]

  - name: every batch gets a 200, but in three sites its ops fail, and in a fourth they only find no document
    interval: 1m
    input_series:
      - {series: 'decant_batch_ops_total{site="a", status="503"}', values: 0+100x20}
      - {series: 'decant_batch_ops_total{site="b", status="429"}', values: 0+100x20}
      - {series: 'decant_batch_ops_total{site="c", status="200"}', values: 0+99000x20}
      - {series: 'decant_batch_ops_total{site="c", status="500"}', values: 0+1x20}
      - {series: 'decant_batch_ops_total{site="d", status="404"}', values: 0+100x20}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="DecantBatchOpsFail", site="a"}', value: 1}
          - {labels: '{alertname="DecantOverloaded", site="b"}', value: 1}
          - {labels: '{alertname="DecantCorruptRow", site="c"}', value: 1}

  - name: a site is cut off, and two disks fill in a ring that is nearly empty
    interval: 1m
    input_series:
      - {series: 'decant_site_report_age_seconds{site="a", of="a"}', values: 2+0x20}
      - {series: 'decant_site_report_age_seconds{site="a", of="b"}', values: 0+60x20}
      - {series: 'decant_node_disk_size_bytes{site="a", ring="hot", node="n1"}', values: 100+0x20}
      - {series: 'decant_node_disk_free_bytes{site="a", ring="hot", node="n1"}', values: 20+0x20}
      - {series: 'decant_node_disk_size_bytes{site="a", ring="hot", node="n2"}', values: 100+0x20}
      - {series: 'decant_node_disk_free_bytes{site="a", ring="hot", node="n2"}', values: 5+0x20}
      - {series: 'decant_node_disk_size_bytes{site="a", ring="hot", node="n3"}', values: 1000+0x20}
      - {series: 'decant_node_disk_free_bytes{site="a", ring="hot", node="n3"}', values: 990+0x20}
    promql_expr_test:
      - expr: count by (alertname, of, node) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="DecantSiteSilent", of="b"}', value: 1}
          - {labels: '{alertname="DecantDiskFilling", node="n1"}', value: 1}
          - {labels: '{alertname="DecantDiskFilling", node="n2"}', value: 1}
          - {labels: '{alertname="DecantDiskNearlyFull", node="n2"}', value: 1}

  - name: one node of a ring is down, another ring has lost two, and an isolated mover sees no node
    interval: 1m
    input_series:
      - {series: 'decant_ring_failures_to_outage{site="a", ring="hot", instance="m1"}', values: 1+0x20}
      - {series: 'decant_node_up{site="a", ring="hot", node="n1", instance="m1"}', values: 0+0x20}
      - {series: 'decant_node_catching_up{site="a", ring="hot", node="n1", instance="m1"}', values: 0+0x20}
      - {series: 'decant_ring_failures_to_outage{site="a", ring="cold", instance="m1"}', values: 0+0x20}
      - {series: 'decant_ring_failures_to_outage{site="b", ring="hot", instance="m2"}', values: 2+0x20}
      - {series: 'decant_ring_failures_to_outage{site="b", ring="hot", instance="m3"}', values: 0+0x20}
    promql_expr_test:
      - expr: count by (alertname, site, ring) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="DecantNodeDown", site="a", ring="hot"}', value: 1}
          - {labels: '{alertname="DecantRingOutage", site="a", ring="cold"}', value: 1}

  - name: a node sets a replica aside, a shard is lost, and the sites have stopped agreeing
    interval: 1m
    input_series:
      - {series: 'decant_node_files_set_aside{site="a", ring="hot", node="n1"}', values: 1+0x20}
      - {series: 'decant_node_files_set_aside{site="b", ring="hot", node="n2"}', values: 0+0x20}
      - {series: 'decant_events_total{site="b", event="shard-lost"}', values: 0+1x20}
      - {series: 'decant_events_total{site="c", event="replicas-differed"}', values: 0+1x20}
      - {series: 'decant_agreement_age_seconds{site="a", placement="hot"}', values: 0+60x20}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="DecantReplicaSetAside", site="a"}', value: 1}
          - {labels: '{alertname="DecantShardLost", site="b"}', value: 1}
          - {labels: '{alertname="DecantReplicasDiffered", site="c"}', value: 1}
          - {labels: '{alertname="DecantSitesDisagree"}', value: 1}

  - name: in one ring some group always lacks a replica for a while, and in another the same group does for hours
    interval: 1m
    input_series:
      - {series: 'decant_ring_failures_to_outage{site="a", ring="hot", instance="m1"}', values: 1+0x200}
      - {series: 'decant_ring_at_risk_seconds{site="a", ring="hot", instance="m1"}', values: 900+0x200}
      - {series: 'decant_ring_at_risk_seconds{site="a", ring="hot", instance="isolated"}', values: 0+60x200}
      - {series: 'decant_ring_at_risk_seconds{site="a", ring="cold", instance="m1"}', values: 0+60x200}
    promql_expr_test:
      - expr: count by (alertname, ring) (ALERTS{alertstate="firing"})
        eval_time: 190m
        exp_samples: [{labels: '{alertname="DecantRingAtRisk", ring="cold"}', value: 1}]

  - name: one ring has no room to rebuild a node, and another lacks it only for a while
    interval: 1m
    input_series:
      - {series: 'decant_ring_replicas_without_room{site="a", ring="hot", instance="m1"}', values: 2+0x20}
      - {series: 'decant_ring_replicas_without_room{site="a", ring="cold", instance="m1"}', values: 0+0x10 2+0x9}
    promql_expr_test:
      - expr: count by (alertname, ring) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="DecantNoRoomToRebuild", ring="hot"}', value: 1}]

  - name: one feed is not read, and another is slow
    interval: 1m
    input_series:
      - {series: 'decant_feed_lag_seconds{site="a", feed="unread", instance="m1"}', values: 86400+60x20}
      - {series: 'decant_feed_lag_seconds{site="a", feed="slow", instance="m1"}', values: 3600+0x20}
    promql_expr_test:
      - expr: count by (alertname, feed) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="DecantFeedBehind", feed="unread"}', value: 1}]

  - name: one move waits for a site, one is held, and one copies for an hour and then stops
    interval: 1m
    input_series:
      - {series: 'decant_move_step_age_seconds{site="a", step="copied"}', values: 0+60x50 0+0x1500}
      - {series: 'decant_move_step_age_seconds{site="a", step="operator"}', values: 0+60x1500}
      - {series: 'decant_move_step_age_seconds{site="a", step="created"}', values: 0+60x100 0+0x1400}
      - {series: 'decant_copied_bytes_total{site="a"}', values: 0+1000x60 60000+0x1500}
    promql_expr_test:
      - expr: count by (alertname, step) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="DecantMoveWaits", step="copied"}', value: 1}]
      - expr: count by (alertname, step) (ALERTS{alertstate="firing"})
        eval_time: 95m
        exp_samples: [{labels: '{alertname="DecantMoveWaits", step="created"}', value: 1}]
      - expr: count by (alertname, step) (ALERTS{alertstate="firing"})
        eval_time: 1450m
        exp_samples: [{labels: '{alertname="DecantMoveWaits", step="operator"}', value: 1}]

  - name: all 503s of one site are not-yet, and half of another's
    interval: 1m
    input_series:
      - {series: 'decant_http_requests_seconds_count{site="a", status="503"}', values: 0+100x20}
      - {series: 'decant_batch_ops_total{site="a", status="503"}', values: 0+200x20}
      - {series: 'decant_not_yet_total{site="a", kind="request"}', values: 0+100x20}
      - {series: 'decant_not_yet_total{site="a", kind="op"}', values: 0+200x20}
      - {series: 'decant_http_requests_seconds_count{site="b", status="503"}', values: 0+100x20}
      - {series: 'decant_batch_ops_total{site="b", status="503"}', values: 0+200x20}
      - {series: 'decant_not_yet_total{site="b", kind="request"}', values: 0+50x20}
      - {series: 'decant_not_yet_total{site="b", kind="op"}', values: 0+100x20}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="DecantRequestsFail", site="b"}', value: 1}
          - {labels: '{alertname="DecantBatchOpsFail", site="b"}', value: 1}

  - name: one site is overloaded, and another only holds a token to its rate
    interval: 1m
    input_series:
      - {series: 'decant_http_requests_seconds_count{site="a", status="429"}', values: 0+100x20}
      - {series: 'decant_rate_limited_total{site="a"}', values: 0+0x20}
      - {series: 'decant_http_requests_seconds_count{site="b", status="429"}', values: 0+100x20}
      - {series: 'decant_rate_limited_total{site="b"}', values: 0+100x20}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="DecantOverloaded", site="a"}', value: 1}]

  - name: a server is not ready, another keeps losing its lease, and a mover's step keeps failing on a bug
    interval: 1m
    input_series:
      - {series: 'decant_ready{site="a", instance="s1"}', values: 0+0x40}
      - {series: 'decant_events_total{site="a", instance="s2", event="lease-lapsed"}', values: 0+1x40}
      - {series: 'decant_events_total{site="a", instance="m1", event="step-failed"}', values: 0+1x40}
      - {series: 'decant_events_total{site="a", instance="m1", event="invariant-broken"}', values: 0+1x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="DecantNotReady"}', value: 1}
          - {labels: '{alertname="DecantLeasesLapse"}', value: 1}
          - {labels: '{alertname="DecantMoveStuck"}', value: 1}
          - {labels: '{alertname="DecantInvariantBroken"}', value: 1}

  - name: site a is just over each limit and site b just under, and each alert takes its time
    interval: 1m
    input_series:
      - {series: 'decant_http_requests_seconds_count{site="a", status="200"}', values: 0+98790x40}
      - {series: 'decant_http_requests_seconds_count{site="a", status="503"}', values: 0+110x40}
      - {series: 'decant_http_requests_seconds_count{site="a", status="429"}', values: 0+1100x40}
      - {series: 'decant_http_requests_seconds_count{site="b", status="200"}', values: 0+99010x40}
      - {series: 'decant_http_requests_seconds_count{site="b", status="503"}', values: 0+90x40}
      - {series: 'decant_http_requests_seconds_count{site="b", status="429"}', values: 0+900x40}
      - {series: 'decant_rate_limited_total{site="a"}', values: 0+0x40}
      - {series: 'decant_rate_limited_total{site="b"}', values: 0+0x40}
      - {series: 'decant_batch_ops_total{site="a", status="200"}', values: 0+99890x40}
      - {series: 'decant_batch_ops_total{site="a", status="503"}', values: 0+110x40}
      - {series: 'decant_batch_ops_total{site="b", status="200"}', values: 0+99910x40}
      - {series: 'decant_batch_ops_total{site="b", status="503"}', values: 0+90x40}
      - {series: 'decant_node_disk_size_bytes{site="b", node="at-75"}', values: 100+0x40}
      - {series: 'decant_node_disk_free_bytes{site="b", node="at-75"}', values: 25+0x40}
      - {series: 'decant_node_disk_size_bytes{site="a", node="at-76"}', values: 100+0x40}
      - {series: 'decant_node_disk_free_bytes{site="a", node="at-76"}', values: 24+0x40}
      - {series: 'decant_node_disk_size_bytes{site="a", node="at-90"}', values: 100+0x40}
      - {series: 'decant_node_disk_free_bytes{site="a", node="at-90"}', values: 10+0x40}
      - {series: 'decant_node_disk_size_bytes{site="a", node="at-91"}', values: 100+0x40}
      - {series: 'decant_node_disk_free_bytes{site="a", node="at-91"}', values: 9+0x40}
      - {series: 'decant_node_up{site="a", node="n"}', values: 0+0x40}
      - {series: 'decant_node_catching_up{site="a", node="n"}', values: 0+0x40}
      - {series: 'decant_ready{site="a"}', values: 0+0x40}
      - {series: 'decant_site_report_age_seconds{of="a"}', values: 1+60x40}
      - {series: 'decant_agreement_age_seconds{placement="hot"}', values: 1+60x40}
      - {series: 'decant_events_total{site="a", event="step-failed"}', values: 0+1x40}
      - {series: 'decant_move_step_age_seconds{step="copied"}', values: 1+60x40}
      - {series: 'decant_events_total{site="a", event="lease-lapsed"}', values: 0 1 2 3 4+0x36}
      - {series: 'decant_events_total{site="b", event="lease-lapsed"}', values: 0 1 2 3+0x37}
    promql_expr_test:
      # The minute in which each began to fire. A rate is known from minute 1 on.
      - expr: 41 - sum by (alertname, site, node) (count_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="DecantRequestsFail", site="a"}', value: 6}
          - {labels: '{alertname="DecantBatchOpsFail", site="a"}', value: 6}
          - {labels: '{alertname="DecantOverloaded", site="a"}', value: 6}
          - {labels: '{alertname="DecantDiskFilling", site="a", node="at-76"}', value: 10}
          - {labels: '{alertname="DecantDiskFilling", site="a", node="at-90"}', value: 10}
          - {labels: '{alertname="DecantDiskFilling", site="a", node="at-91"}', value: 10}
          - {labels: '{alertname="DecantDiskNearlyFull", site="a", node="at-91"}', value: 2}
          - {labels: '{alertname="DecantNodeDown", site="a", node="n"}', value: 15}
          - {labels: '{alertname="DecantNotReady", site="a"}', value: 5}
          - {labels: '{alertname="DecantSiteSilent"}', value: 3}
          - {labels: '{alertname="DecantSitesDisagree"}', value: 10}
          - {labels: '{alertname="DecantMoveStuck", site="a"}', value: 31}
          - {labels: '{alertname="DecantMoveWaits"}', value: 30}
          - {labels: '{alertname="DecantLeasesLapse", site="a"}', value: 4}

  - name: one backup is late, one is on time, and one is made only by hand
    interval: 1m
    input_series:
      - {series: 'decant_backup_age_seconds{site="a", backup="late"}', values: 11000+60x10}
      - {series: 'decant_backup_interval_seconds{site="a", backup="late"}', values: 3600+0x10}
      - {series: 'decant_backup_age_seconds{site="a", backup="timely"}', values: 3000+60x10}
      - {series: 'decant_backup_interval_seconds{site="a", backup="timely"}', values: 3600+0x10}
      - {series: 'decant_backup_age_seconds{site="a", backup="by-hand"}', values: 900000+60x10}
    promql_expr_test:
      - expr: count by (alertname, backup) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="DecantBackupLate", backup="late"}', value: 1}]

  - name: one site cannot read its bucket, and another has had one failed read
    interval: 1m
    input_series:
      - {series: 'decant_events_total{site="a", event="archive-unreadable"}', values: 0+6x10}
      - {series: 'decant_events_total{site="b", event="archive-unreadable"}', values: 0+0x7 1+0x3}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="DecantArchiveUnreadable", site="a"}', value: 1}]

  - name: a clone uses the bucket
    interval: 1m
    input_series:
      - {series: 'decant_events_total{site="a", event="bucket-unclaimed"}', values: 0+6x10}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="DecantBucketUnclaimed", site="a"}', value: 1}]

  - name: a backup is damaged, and is not pruned twice in a row
    interval: 10m
    input_series:
      - {series: 'decant_events_total{site="a", event="pruning-failed"}', values: 0+0x3 1+0x35 2+0x9}
      - {series: 'decant_events_total{site="b", event="pruning-failed"}', values: 0+0x3 1+0x45}
      - {series: 'decant_events_total{site="c", event="backup-damaged"}', values: 0+0x42 1+0x6}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 450m
        exp_samples:
          - {labels: '{alertname="DecantBackupNotPruned", site="a"}', value: 1}
          - {labels: '{alertname="DecantBackupDamaged", site="c"}', value: 1}

  - name: a row is corrupt
    interval: 1m
    input_series:
      - {series: 'decant_events_total{site="a", event="corrupt-row"}', values: 0+0x9 1+0x10}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="DecantCorruptRow", site="a"}', value: 1}]

  - name: one site can check no token, and another has lost only a server
    interval: 1m
    input_series:
      - {series: 'up{job="decant", site="a", instance="server"}', values: 0+0x3}
      - {series: 'up{job="decant", site="a", instance="mover"}', values: 0+0x3}
      - {series: 'up{job="decant", site="b", instance="server"}', values: 0+0x3}
      - {series: 'up{job="decant", site="b", instance="mover"}', values: 1+0x3}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 1m
        exp_samples: [{labels: '{alertname="DecantSiteUnseen", site="a"}', value: 1}]
