# Prometheus alert rules. `promtool test rules alerts_test.yml` tests them.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkExporterDown
        expr: up{job="tidemark"} == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}."
      - alert: TidemarkNotMonitored
        expr: absent(tidemark_node_info)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node gives metrics, so the lag is unknown."
      # A site that was seen in the last day counts, even if all its nodes are dead now.
      - alert: TidemarkLagUnknown
        expr: >-
          count by (group, site) (last_over_time(tidemark_node_info[1d]))
          unless on (group, site) tidemark_site_lag_seconds
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Nobody knows what a failover would lose, as seen from {{ $labels.site }}."
      # Each node's figure is an upper bound, so the least will do.
      - alert: TidemarkLagHigh
        expr: >-
          (min by (group, site) (tidemark_site_lag_seconds)
           or min by (group, site) (tidemark_site_unconfirmed_lag_seconds)) > 30
        labels: {severity: critical}
        annotations:
          summary: "A failover would lose over 30 s of writes, as seen from {{ $labels.site }}."
      - alert: TidemarkLeftBehind
        expr: min by (group, site) (tidemark_site_left_behind_databases) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Commits leave {{ $value }} databases behind. Run tidemark status."
      - alert: TidemarkNewestLagHigh
        expr: >-
          min by (group, site) (tidemark_site_newest_lag_seconds) > 30
          and min by (group, site) (tidemark_site_left_behind_databases) > 0
        labels: {severity: critical}
        annotations:
          summary: "Even the newest image is over 30 s old, as seen from {{ $labels.site }}."
      - alert: TidemarkWholeImageRunsOut
        expr: max by (group) (tidemark_site_whole_image_seconds_left) < 2 * 3600
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The standby has room to keep the whole image for under 2 h. Run tidemark status."
      - alert: TidemarkHistoryShort
        expr: max by (group) (tidemark_site_history_problems) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The history has lost points, or gains none. Run tidemark status."
      - alert: TidemarkNotPromotable
        expr: max by (group, site) (tidemark_site_promotable) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} cannot be promoted."
      - alert: TidemarkUnprotectedVolumes
        expr: min by (group, site) (tidemark_site_unprotected_volumes) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A failover would leave out {{ $value }} volumes. Run tidemark status."
      - alert: TidemarkTwoSources
        expr: sum by (group) (max by (group, site) (tidemark_site_source)) > 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Both sites of {{ $labels.group }} act as the source. Stop the older one."
      - alert: TidemarkNotReplicating
        expr: max by (group, site) (tidemark_site_state{state=~"fencing|fenced|unreplicated"}) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} is fenced, or replication is off."
      - alert: TidemarkNodeStuck
        expr: tidemark_node_sample_age_seconds > 10
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The loop of {{ $labels.node }} hangs."
      - alert: TidemarkShardStopped
        expr: tidemark_shard_stopped == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} needs an operator. Run tidemark status."
      - alert: TidemarkDatabasesDown
        expr: min by (group, site) (tidemark_site_unserved_databases) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} databases are not served. Run tidemark status."
      - alert: TidemarkRequestsFail
        # A volume's counter appears with its first client, and may have errors by then.
        expr: >
          increase(tidemark_volume_errors_total{volume!~"drill/.*"}[10m]) > 0
          or (tidemark_volume_errors_total{volume!~"drill/.*"} > 0
              unless tidemark_volume_errors_total offset 10m)
        labels: {severity: critical}
        annotations:
          summary: "Clients of {{ $labels.volume }} got errors. See the log of {{ $labels.node }}."
      - alert: TidemarkWritesSlow
        expr: histogram_quantile(0.99, rate(tidemark_node_write_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One write in 100 on {{ $labels.node }} takes over 100 ms. Check its disk."
      - alert: TidemarkDiskFull
        expr: max by (group, site, node) (tidemark_shard_space_wanted_bytes) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.node }} is full."
      - alert: TidemarkBadBlocks
        expr: tidemark_shard_bad_blocks > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has bad blocks that are not mended. Run tidemark status."
      - alert: TidemarkDiskRots
        expr: sum by (group, site, node) (increase(tidemark_shard_bad_blocks_found_total[1d])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} found bad blocks in the last day. Check its disks."
      - alert: TidemarkCopiesDiffered
        expr: tidemark_shard_disputed_files > 0
        labels: {severity: warning}
        annotations:
          summary: "Copies of {{ $labels.shard }} differed, and no checksum decides. Run tidemark status."
      - alert: TidemarkScrubOld
        expr: tidemark_shard_scrub_age_seconds > 30 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has not scrubbed a volume of {{ $labels.shard }} for 30 days."
      - alert: TidemarkNodeSilent
        expr: max by (group, site, member) (tidemark_site_member_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} does not answer its site."
      - alert: TidemarkCertificatesExpire
        expr: min by (group, site) (tidemark_site_certificate_seconds_left) < 30 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "A certificate in {{ $labels.site }} has under 30 days left. Run tidemark certs renew."
      - alert: TidemarkEtcdMemberSilent
        expr: min by (group, site) (tidemark_site_silent_etcd_members) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A member of the etcd of {{ $labels.site }} does not answer. Run tidemark status."
      - alert: TidemarkExposed
        expr: max by (group, site) (tidemark_site_survives_one_loss) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The loss of one machine could stall the recovery point. Run tidemark status."
      - alert: TidemarkLongHolds
        expr: increase(tidemark_node_long_holds_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Cuts held writes on {{ $labels.node }} past the limit. Run tidemark doctor."
