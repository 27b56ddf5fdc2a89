# Each case lists every alert that fires, so a false alarm fails it too.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: all is well
    interval: 1m
    input_series:
      - {series: 'tidemark_node_info{site="west"}', values: 1x20}
      - {series: 'tidemark_site_lag_seconds{site="west"}', values: 0.1x20}
      - {series: 'up{job="tidemark"}', values: 1x20}
      - {series: 'tidemark_site_promotable{site="west"}', values: 1x20}
      - {series: 'tidemark_site_source{site="west"}', values: 0x20}
      - {series: 'tidemark_site_source{site="east"}', values: 1x20}
      - {series: 'tidemark_site_state{site="west",state="fenced"}', values: 0x20}
      - {series: 'tidemark_site_state{site="west",state="streaming"}', values: 1x20}
      - {series: 'tidemark_node_long_holds_total{site="west"}', values: 3x20}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
  - name: every exporter dies
    interval: 1m
    input_series:
      - {series: 'up{job="tidemark"}', values: 1 1 0x60}
      - {series: 'tidemark_node_info{site="west"}', values: 1 1 stale}
      - {series: 'tidemark_site_lag_seconds{site="west"}', values: 0.1 0.1 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 1h
        exp_samples:
          - {labels: '{alertname="TidemarkExporterDown"}', value: 1}
          - {labels: '{alertname="TidemarkNotMonitored"}', value: 1}
          - {labels: '{alertname="TidemarkLagUnknown"}', value: 1}
  - name: one site's lag is unknown
    interval: 1m
    input_series:
      - {series: 'tidemark_node_info{site="west"}', values: 1x20}
      - {series: 'tidemark_site_lag_seconds{site="west"}', values: 0.1x20}
      - {series: 'tidemark_node_info{site="east"}', values: 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="TidemarkLagUnknown"}', value: 1}
  - name: one lookout is behind the times, and then both see a high lag
    interval: 1m
    input_series:
      - {series: 'tidemark_node_info{site="west"}', values: 1x20}
      - {series: 'tidemark_site_lag_seconds{site="west",node="a"}', values: 40 40}
      - {series: 'tidemark_site_lag_seconds{site="west",node="b"}', values: 0.1 31}
    promql_expr_test:
      - expr: *firing
        eval_time: 30s
        exp_samples: []
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="TidemarkLagHigh"}', value: 1}
  - name: a node is away for a restart, and then for good
    interval: 1m
    input_series:
      - {series: 'tidemark_node_info{site="west"}', values: 1x20}
      - {series: 'tidemark_site_lag_seconds{site="west"}', values: 0.1x20}
      - {series: 'tidemark_site_member_up{site="west",member="a"}', values: 0 1 0x18}
      - {series: 'tidemark_site_survives_one_loss{site="west"}', values: 0 1 0x18}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: []
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TidemarkNodeSilent"}', value: 1}
      - expr: *firing
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="TidemarkNodeSilent"}', value: 1}
          - {labels: '{alertname="TidemarkExposed"}', value: 1}
  - name: the old source returns, and is then fenced
    interval: 1m
    input_series:
      - {series: 'tidemark_node_info{site="west"}', values: 1x20}
      - {series: 'tidemark_site_lag_seconds{site="west"}', values: 0.1x20}
      - {series: 'tidemark_site_source{site="west"}', values: 1x20}
      - {series: 'tidemark_site_source{site="east"}', values: 1 1 0x18}
      - {series: 'tidemark_site_state{site="east",state="fenced"}', values: 0 0 1x18}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="TidemarkTwoSources"}', value: 1}
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="TidemarkNotReplicating"}', value: 1}
  - name: nodes are in trouble
    interval: 1m
    input_series:
      - {series: 'tidemark_node_info{site="west"}', values: 1x20}
      - {series: 'tidemark_site_lag_seconds{site="west"}', values: 0.1x20}
      - {series: 'tidemark_site_promotable{site="west"}', values: 0x20}
      - {series: 'tidemark_node_sample_age_seconds{site="west"}', values: 0+60x20}
      - {series: 'tidemark_site_unprotected_volumes{site="west"}', values: 2x20}
      - {series: 'tidemark_shard_stopped{site="west"}', values: 1x20}
      - {series: 'tidemark_shard_space_wanted_bytes{site="west"}', values: 4096x20}
      - {series: 'tidemark_node_long_holds_total{site="west"}', values: 0+1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="TidemarkNotPromotable"}', value: 1}
          - {labels: '{alertname="TidemarkNodeStuck"}', value: 1}
          - {labels: '{alertname="TidemarkShardStopped"}', value: 1}
          - {labels: '{alertname="TidemarkDiskFull"}', value: 1}
          - {labels: '{alertname="TidemarkLongHolds"}', value: 1}
          - {labels: '{alertname="TidemarkUnprotectedVolumes"}', value: 1}
  - name: blocks rot, and at first are mended
    interval: 1m
    input_series:
      - {series: 'tidemark_node_info{site="west"}', values: 1x20}
      - {series: 'tidemark_site_lag_seconds{site="west"}', values: 0.1x20}
      - {series: 'tidemark_shard_bad_blocks_found_total{site="west"}', values: 0 0 1x8 2x10}
      - {series: 'tidemark_shard_bad_blocks{site="west"}', values: 0 0 1 0x7 1x10}
      - {series: 'tidemark_shard_disputed_files{site="west"}', values: 0x9 2x10}
      - {series: 'tidemark_shard_scrub_age_seconds{site="west"}', values: 2591500+60x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TidemarkDiskRots"}', value: 1}
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TidemarkDiskRots"}', value: 1}
          - {labels: '{alertname="TidemarkBadBlocks"}', value: 1}
          - {labels: '{alertname="TidemarkCopiesDiffered"}', value: 1}
          - {labels: '{alertname="TidemarkScrubOld"}', value: 1}
  - name: certificates near their end, and an etcd member dies
    interval: 1m
    input_series:
      - {series: 'tidemark_node_info{site="west"}', values: 1x20}
      - {series: 'tidemark_site_lag_seconds{site="west"}', values: 0.1x20}
      - {series: 'tidemark_site_certificate_seconds_left{site="west"}', values: 2592500-60x20}
      - {series: 'tidemark_site_silent_etcd_members{site="west"}', values: 0 0 1 0x7 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: []
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TidemarkCertificatesExpire"}', value: 1}
          - {labels: '{alertname="TidemarkEtcdMemberSilent"}', value: 1}
  - name: writes slow down, then fail, and a database goes down; a drill's errors do not count
    interval: 1m
    input_series:
      - {series: 'tidemark_node_info{site="east"}', values: 1x30}
      - {series: 'tidemark_site_lag_seconds{site="east"}', values: 0.1x30}
      - {series: 'tidemark_site_unserved_databases{site="east"}', values: 0x20 7x10}
      - {series: 'tidemark_volume_errors_total{volume="db000.log"}', values: 0x20 3x10}
      - {series: 'tidemark_volume_errors_total{volume="drill/db000.log"}', values: 0+1x30}
      - {series: 'tidemark_node_write_seconds_bucket{le="0.1"}', values: 0+100x7 800+90x22}
      - {series: 'tidemark_node_write_seconds_bucket{le="1"}', values: 0+100x30}
      - {series: 'tidemark_node_write_seconds_bucket{le="+Inf"}', values: 0+100x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: []
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="TidemarkDatabasesDown"}', value: 1}
          - {labels: '{alertname="TidemarkRequestsFail"}', value: 1}
          - {labels: '{alertname="TidemarkWritesSlow"}', value: 1}
  - name: a volume's first client gets an error before the next scrape
    interval: 1m
    input_series:
      - {series: 'tidemark_node_info{site="east"}', values: 1x30}
      - {series: 'tidemark_site_lag_seconds{site="east"}', values: 0.1x30}
      - {series: 'tidemark_volume_errors_total{volume="db000.log"}', values: _x10 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TidemarkRequestsFail"}', value: 1}
      - expr: *firing
        eval_time: 25m
        exp_samples: []
  - name: a host is left behind, the whole image fills a disk, and then the newest stalls too
    interval: 1m
    input_series:
      - {series: 'tidemark_node_info{site="west"}', values: 1x30}
      - {series: 'tidemark_site_lag_seconds{site="west"}', values: 0+60x30}
      - {series: 'tidemark_site_newest_lag_seconds{site="west"}', values: 0.1x20 60+60x9}
      - {series: 'tidemark_site_left_behind_databases{site="west"}', values: 0 7x29}
      - {series: 'tidemark_site_whole_image_seconds_left{site="west"}', values: 90000x10 600x19}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TidemarkLagHigh"}', value: 1}
          - {labels: '{alertname="TidemarkLeftBehind"}', value: 1}
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="TidemarkLagHigh"}', value: 1}
          - {labels: '{alertname="TidemarkLeftBehind"}', value: 1}
          - {labels: '{alertname="TidemarkNewestLagHigh"}', value: 1}
          - {labels: '{alertname="TidemarkWholeImageRunsOut"}', value: 1}
  - name: a flood of writes evicts the history
    interval: 1m
    input_series:
      - {series: 'tidemark_node_info{site="west"}', values: 1x20}
      - {series: 'tidemark_site_lag_seconds{site="west"}', values: 0.1x20}
      - {series: 'tidemark_site_history_problems{site="west"}', values: 0x10 1x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="TidemarkHistoryShort"}', value: 1}
  - name: the link goes down, and later the source site too
    interval: 1m
    input_series:
      - {series: 'tidemark_node_info{site="west"}', values: 1x30}
      - {series: 'tidemark_node_info{site="east"}', values: 1x10 stale}
      - {series: 'tidemark_site_lag_seconds{site="west"}', values: 0+60x30}
      - {series: 'tidemark_site_source{site="west"}', values: 0x30}
      - {series: 'tidemark_site_state{site="west",state="disconnected"}', values: 0 1x29}
      - {series: 'tidemark_site_history_problems{site="west"}', values: 0 0 1x28}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="TidemarkLinkDown"}', value: 1}
          - {labels: '{alertname="TidemarkLagHigh"}', value: 1}
          - {labels: '{alertname="TidemarkLagUnknown"}', value: 1}
      - expr: *firing
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="TidemarkSourceSiteDown"}', value: 1}
          - {labels: '{alertname="TidemarkLagHigh"}', value: 1}
          - {labels: '{alertname="TidemarkLagUnknown"}', value: 1}
  - name: the standby site dies
    interval: 1m
    input_series:
      - {series: 'tidemark_node_info{site="east"}', values: 1x30}
      - {series: 'tidemark_node_info{site="west"}', values: 1 stale}
      - {series: 'tidemark_site_source{site="east"}', values: 1x30}
      - {series: 'tidemark_site_state{site="east",state="disconnected"}', values: 0 1x29}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="TidemarkLagUnknown"}', value: 2}
  - name: on Monday a backlog grows for 20 minutes, and drains
    interval: 1m
    input_series:
      - {series: 'tidemark_node_info{site="west"}', values: 1x50}
      - {series: 'tidemark_site_lag_seconds{site="west"}', values: 0+20x20 400-20x20 0x9}
      - {series: 'tidemark_site_state{site="west",state="catching-up"}', values: 0 1x39 0x9}
      - {series: 'tidemark_site_committed_cut{site="west"}', values: 0+100x50}
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS[50m]))
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="TidemarkBacklog"}', value: 1}
  - name: one backlog goes on growing, and with another the commits stop
    interval: 1m
    input_series:
      - {series: 'tidemark_node_info{group="a"}', values: 1x50}
      - {series: 'tidemark_site_lag_seconds{group="a"}', values: 0+20x50}
      - {series: 'tidemark_site_state{group="a",state="catching-up"}', values: 1x50}
      - {series: 'tidemark_site_committed_cut{group="a"}', values: 0+100x50}
      - {series: 'tidemark_site_lag_seconds{group="b"}', values: 100x50}
      - {series: 'tidemark_site_state{group="b",state="catching-up"}', values: 1x50}
      - {series: 'tidemark_site_committed_cut{group="b"}', values: 0+100x10 1000x39}
    promql_expr_test:
      - expr: *firing
        eval_time: 14m
        exp_samples:
          - {labels: '{alertname="TidemarkBacklog"}', value: 1}
          - {labels: '{alertname="TidemarkLagHigh"}', value: 1}
      - expr: *firing
        eval_time: 32m
        exp_samples:
          - {labels: '{alertname="TidemarkLagHigh"}', value: 2}
