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

  - name: a site is cut off, and a disk fills
    interval: 1m
    input_series:
      - {series: 'decant_site_report_age_seconds{site="a", of="a"}', values: 2+0x20}
      - {series: 'decant_site_report_age_seconds{site="a", of="b"}', values: 0+60x20}
      - {series: 'decant_disk_used_bytes{site="a", placement="cold"}', values: 80+0x20}
      - {series: 'decant_disk_free_bytes{site="a", placement="cold"}', values: 20+0x20}
      - {series: 'decant_disk_used_bytes{site="a", placement="hot"}', values: 50+0x20}
      - {series: 'decant_disk_free_bytes{site="a", placement="hot"}', values: 50+0x20}
    promql_expr_test:
      - expr: count by (alertname, of, placement) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="DecantSiteSilent", of="b"}', value: 1}
          - {labels: '{alertname="DecantDiskFilling", placement="cold"}', value: 1}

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
          - {labels: '{alertname="DecantRingAtRisk", site="a", ring="hot"}', value: 1}
          - {labels: '{alertname="DecantRingOutage", site="a", ring="cold"}', value: 1}

  - name: a node sets a replica aside, a shard is lost, and the sites last agreed over an hour ago
    interval: 1m
    input_series:
      - {series: 'decant_node_files_set_aside{site="a", ring="hot", node="n1"}', values: 1+0x20}
      - {series: 'decant_node_files_set_aside{site="b", ring="hot", node="n2"}', values: 0+0x20}
      - {series: 'decant_events_total{site="b", event="shard-lost"}', values: 0+1x20}
      - {series: 'decant_events_total{site="c", event="replicas-differed"}', values: 0+1x20}
      - {series: 'decant_agreement_age_seconds{site="a", placement="hot"}', values: 3000+60x20}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="DecantReplicaSetAside", site="a"}', value: 1}
          - {labels: '{alertname="DecantShardLost", site="b"}', value: 1}
          - {labels: '{alertname="DecantReplicasDiffered", site="c"}', value: 1}
          - {labels: '{alertname="DecantSitesDisagree"}', value: 1}
