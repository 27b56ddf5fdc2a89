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
        expr: min by (group, site) (tidemark_site_lag_seconds) > 30
        labels: {severity: critical}
        annotations:
          summary: "A failover would lose over 30 s of writes, as seen from {{ $labels.site }}."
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
      - alert: TidemarkDiskFull
        expr: max by (group, site, node) (tidemark_shard_space_wanted_bytes) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.node }} is full."
      - alert: TidemarkNodeSilent
        expr: max by (group, site, member) (tidemark_site_member_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} does not answer its site."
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
