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
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#node-silent
      - alert: TidemarkNotMonitored
        expr: absent(tidemark_node_info)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node gives metrics, so the lag is unknown."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#node-silent
      # A site that was seen in the last day counts, even if all its nodes are dead now.
      - alert: TidemarkLagUnknown
        expr: >-
          count by (group, site) (last_over_time(tidemark_node_info[1d]))
          unless on (group, site) tidemark_site_lag_seconds
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Nobody knows what a failover would lose, as seen from {{ $labels.site }}."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#lag-high
      # The sites that Prometheus has seen in the last week, and those that it sees now.
      - record: site:tidemark_seen
        expr: >-
          group by (group, site) (tidemark_node_info)
          or 0 * group by (group, site) (last_over_time(tidemark_node_info[1w]))
      - record: group:tidemark_standby_cut_off
        expr: >-
          group by (group) (tidemark_site_state{state="disconnected"} == 1
                            and on (group, site, node) tidemark_site_source == 0)
      - alert: TidemarkSourceSiteDown
        expr: site:tidemark_seen == 0 and on (group) group:tidemark_standby_cut_off
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Mail may be down: neither the standby nor Prometheus reaches any node of {{ $labels.site }}."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#source-site-down
      - alert: TidemarkLinkDown
        expr: group:tidemark_standby_cut_off and on (group) sum by (group) (site:tidemark_seen) == 2
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Both sites run, but nothing passes between them. Do not promote for this."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#link-down
      # Cuts cross and are committed, and the lag is a burst's, or falls.
      - record: site:tidemark_backlog_drains
        expr: >-
          group by (group, site) (tidemark_site_state{state="catching-up"} == 1)
          and max by (group, site) (changes(tidemark_site_committed_cut[2m])) > 0
          and (min by (group, site) (tidemark_site_lag_seconds) < 600
               or group by (group, site) (last_over_time(tidemark_site_catch_up_seconds[2m])))
          unless max by (group, site) (tidemark_site_left_behind_databases) > 0
      - alert: TidemarkBacklog
        expr: min by (group, site) (tidemark_site_lag_seconds) > 30 and site:tidemark_backlog_drains
        labels: {severity: warning}
        annotations:
          summary: "The link is working off a backlog. A failover would lose {{ $value | humanizeDuration }}."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#lag-high
      # Each node's figure is an upper bound, so the least will do. The two sites see the end of a
      # backlog a moment apart.
      - alert: TidemarkLagHigh
        expr: >-
          (min by (group, site) (tidemark_site_lag_seconds)
           or min by (group, site) (tidemark_site_unconfirmed_lag_seconds)) > 30
          unless on (group) last_over_time(site:tidemark_backlog_drains[30s])
        labels: {severity: critical}
        annotations:
          summary: "A failover would lose over 30 s of writes, as seen from {{ $labels.site }}."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#lag-high
      - alert: TidemarkLeftBehind
        expr: min by (group, site) (tidemark_site_left_behind_databases) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Commits leave {{ $value }} databases behind. Run tidemark status."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#left-behind
      - alert: TidemarkNewestLagHigh
        expr: >-
          min by (group, site) (tidemark_site_newest_lag_seconds) > 30
          and min by (group, site) (tidemark_site_left_behind_databases) > 0
        labels: {severity: critical}
        annotations:
          summary: "Even the newest image is over 30 s old, as seen from {{ $labels.site }}."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#lag-high
      - alert: TidemarkWholeImageRunsOut
        expr: max by (group) (tidemark_site_whole_image_seconds_left) < 2 * 3600
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The standby has room to keep the whole image for under 2 h. Run tidemark status."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#left-behind
      - alert: TidemarkHistoryShort
        # A standby that is cut off gains no points. Other alerts say that.
        expr: >-
          max by (group) (tidemark_site_history_problems) > 0
          unless on (group) group:tidemark_standby_cut_off
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The history has lost points, or gains none. Run tidemark status."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#history-short
      - alert: TidemarkNotPromotable
        expr: max by (group, site) (tidemark_site_promotable) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} cannot be promoted."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#no-image
      - alert: TidemarkUnprotectedVolumes
        expr: min by (group, site) (tidemark_site_unprotected_volumes) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A failover would leave out {{ $value }} volumes. Run tidemark status."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#unprotected
      - alert: TidemarkTwoSources
        expr: sum by (group) (max by (group, site) (tidemark_site_source)) > 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Both sites of {{ $labels.group }} act as the source. Stop the older one."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#old-epoch
      - alert: TidemarkNotReplicating
        expr: max by (group, site) (tidemark_site_state{state=~"fencing|fenced|unreplicated"}) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} is fenced, or replication is off."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#no-standby
      - alert: TidemarkNodeStuck
        expr: tidemark_node_sample_age_seconds > 10
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The loop of {{ $labels.node }} hangs."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#machine-sick
      - alert: TidemarkShardStopped
        expr: tidemark_shard_stopped == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} needs an operator. Run tidemark status."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#shard-stopped
      - alert: TidemarkDatabasesDown
        expr: min by (group, site) (tidemark_site_unserved_databases) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} databases are not served. Run tidemark status."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#not-served
      - alert: TidemarkRequestsFail
        # A volume's counter appears with its first client, and may have errors by then.
        expr: >
          increase(tidemark_volume_errors_total{volume!~"drill/.*"}[10m]) > 0
          or (tidemark_volume_errors_total{volume!~"drill/.*"} > 0
              unless tidemark_volume_errors_total offset 10m)
        labels: {severity: critical}
        annotations:
          summary: "Clients of {{ $labels.volume }} got errors. See the log of {{ $labels.node }}."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#shard-stopped
      - alert: TidemarkWritesSlow
        expr: histogram_quantile(0.99, rate(tidemark_node_write_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One write in 100 on {{ $labels.node }} takes over 100 ms. Check its disk."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#writes-slowed
      - alert: TidemarkDiskFull
        expr: max by (group, site, node) (tidemark_shard_space_wanted_bytes) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.node }} is full."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#disk-full
      - alert: TidemarkBadBlocks
        expr: tidemark_shard_bad_blocks > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has bad blocks that are not mended. Run tidemark status."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#bad-blocks
      - alert: TidemarkDiskRots
        expr: sum by (group, site, node) (increase(tidemark_shard_bad_blocks_found_total[1d])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} found bad blocks in the last day. Check its disks."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#bad-blocks
      - alert: TidemarkCopiesDiffered
        expr: tidemark_shard_disputed_files > 0
        labels: {severity: warning}
        annotations:
          summary: "Copies of {{ $labels.shard }} differed, and no checksum decides. Run tidemark status."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#copies-disputed
      - alert: TidemarkScrubOld
        expr: tidemark_shard_scrub_age_seconds > 30 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has not scrubbed a volume of {{ $labels.shard }} for 30 days."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#scrub-behind
      - alert: TidemarkNodeSilent
        expr: max by (group, site, member) (tidemark_site_member_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} does not answer its site."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#node-silent
      - alert: TidemarkCertificatesExpire
        expr: min by (group, site) (tidemark_site_certificate_seconds_left) < 30 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "A certificate in {{ $labels.site }} has under 30 days left. Run tidemark certs renew."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#certificate-expiry
      - alert: TidemarkEtcdMemberSilent
        expr: min by (group, site) (tidemark_site_silent_etcd_members) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A member of the etcd of {{ $labels.site }} does not answer. Run tidemark status."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#etcd-degraded
      - alert: TidemarkExposed
        expr: max by (group, site) (tidemark_site_survives_one_loss) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The loss of one machine could stall the recovery point. Run tidemark status."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#at-risk
      - alert: TidemarkLongHolds
        expr: increase(tidemark_node_long_holds_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Cuts held writes on {{ $labels.node }} past the limit. Run tidemark doctor."
          runbook_url: file:///usr/share/doc/tidemark/docs/runbook.md#long-holds
