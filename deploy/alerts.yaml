# Prometheus alert rules. docs/monitoring.md says what to do about each.
#
# They suppose a job named "quorate" that scrapes every node each 15 s or sooner, and gives each
# target a `region` label.
groups:
  - name: Replicas that differ
    rules:
      - alert: QuorateReplicaDiverged
        expr: increase(quorate_groups_diverged_total[1h]) > 0
        labels: { severity: page }
        annotations:
          summary: "The replicas of a group differed at {{ $labels.instance }}. That is a bug or bad hardware. A copy that was replaced is in the node's folder `diverged`."
      - alert: QuorateGroupStopped
        expr: quorate_groups_stopped > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has stopped a group whose replicas differ, and cannot repair it. `quorate status` names the group."
  - name: A hot group
    rules:
      - alert: QuorateHotGroupQueues
        expr: min_over_time(quorate_hot_group_queue[1m]) > 100
        labels: { severity: warning }
        annotations:
          summary: "Transactions queue for one group's log at {{ $labels.instance }}. The console names the group."
      - alert: QuorateProposersCollide
        expr: >
          sum(rate(quorate_events_total{event="outbid"}[1m])) > 1 and
          sum(rate(quorate_events_total{event="outbid"}[1m]))
            > 0.05 * sum(rate(quorate_events_total{event="slot_proposed"}[1m]))
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "Regions keep taking groups from each other. Look for a flapping link."
      - alert: QuorateManyConflicts
        expr: >
          sum(rate(quorate_call_failures_total{code="Aborted"}[5m]))
            > 0.2 * sum(rate(quorate_call_seconds_count{call="commit"}[5m]))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Over a fifth of commits abort: clients read and write the same entities at once."

  - name: A region comes back
    rules:
      - alert: QuorateCatchUpIsStuck
        expr: quorate_stale_groups > 1000 and deriv(quorate_stale_groups[3m]) >= 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} stale groups, and is not gaining. Is a link full, or catch_up_mbit below the write rate?"
      - alert: QuorateReadsStall
        expr: >
          histogram_quantile(0.99, sum by (region, le) (rate(quorate_call_seconds_bucket{call="read"}[1m]))) > 0.4
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Reads in {{ $labels.region }} take {{ $value | humanizeDuration }} at p99."
      - alert: QuorateRecoveryIsLong
        expr: quorate_replicas{status="recovering"} > 0 and rate(quorate_catch_up_bytes_total[2m]) == 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is recovering and fetches nothing. `quorate status` says what it waits for."

  - name: A region is slow or cut off
    rules:
      - alert: QuorateRegionIsOutOfReach
        expr: >
          sum by (peer_region) (quorate_healthy_peers) < 0.5 * sum by (peer_region) (quorate_peers)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.peer_region }} is dark or slow. Any three regions carry on."
      - alert: QuorateRegionHasNoLease
        expr: >
          sum by (region) (quorate_leased_replicas) < 0.5 * sum by (region) (quorate_replicas{status="good"})
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.region }} has stopped serving current reads locally. Each costs a round trip."
      - alert: QuorateWritesAreSlow
        expr: >
          histogram_quantile(0.5, sum by (region, le) (rate(quorate_call_seconds_bucket{call="commit"}[1m])))
            > on (region) 2 * min by (region) (quorate_floor_seconds)
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "The median commit in {{ $labels.region }} takes over twice the floor: it waits for something."

  - name: Nodes
    rules:
      - alert: QuorateCallsFail
        expr: >
          sum by (region) (rate(quorate_call_failures_total{code=~"Unavailable|DeadlineExceeded|Internal"}[1m]))
            > 0.01 * sum by (region) (rate(quorate_call_seconds_count[1m]))
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Over 1% of calls in {{ $labels.region }} fail: no majority, or overload."
      - alert: QuorateNodeRefusesCalls
        expr: rate(quorate_refused_total[1m]) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps refusing requests, by the limit {{ $labels.class }}/{{ $labels.limit }}. docs/limits.md explains each limit."
      - alert: QuorateNodeIsDown
        expr: up{job="quorate"} == 0 or quorate_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down or not ready."
      - alert: QuorateDiskIsSlow
        expr: histogram_quantile(0.99, rate(quorate_disk_sync_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Syncs at {{ $labels.instance }} take {{ $value | humanizeDuration }} at p99."
      - alert: QuorateDiskIsFilling
        expr: >
          quorate_disk_free_bytes < 0.25 * quorate_disk_size_bytes or
          (quorate_disk_free_bytes < 0.5 * quorate_disk_size_bytes and predict_linear(quorate_disk_free_bytes[6h], 86400) < 0)
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize }}B free, which is under a quarter or will be gone within a day."
      - alert: QuorateDiskIsNearlyFull
        expr: quorate_disk_free_bytes < 0.1 * quorate_disk_size_bytes
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has only {{ $value | humanize }}B free. Other regions have the same data, and nearly full shards refuse commits that add to it."
      - alert: QuorateStoreIsKept
        expr: quorate_kept_stores > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found its store damaged, and keeps it until it has recovered. Check the disk, and that it has room for both."
      - alert: QuorateDiskHasBadBlocks
        expr: increase(quorate_bad_files_total[1d]) > 0 or increase(quorate_groups_damaged_total[1d]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found a bad block, and repairs the groups that it held from other regions. Replace the disk if this repeats."
      - alert: QuorateGroupStaysDamaged
        expr: quorate_groups_damaged > 0
        for: 30m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has found no other region to repair {{ $value }} damaged groups from. `quorate verify` lists them."
      - alert: QuorateScrubberIsBehind
        expr: quorate_scrub_lag_seconds > 86400
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot read its store once in `scrub_every_s`, so bad blocks stay unnoticed for longer."
      - alert: QuorateBackupLags
        expr: quorate_backup_lag_seconds > 60
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The backup lacks the last {{ $value }} s of writes. `quorate backup status` says why."
      - alert: QuorateBackgroundWorkFails
        expr: quorate_failing_background_tasks > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Some background work of {{ $labels.instance }} keeps failing. `quorate status`, or a gateway's log, says which, and why."
      - alert: QuorateCertificateExpiresSoon
        expr: quorate_certificate_seconds_left < 60 * 86400
        labels: { severity: warning }
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 60 days, and no new connection succeeds after that. `quorate status` names its file."
      - alert: QuorateLinkDamagesFrames
        expr: increase(quorate_damaged_frames_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} received damaged frames from another node. Nothing was lost. Check the network, its proxies and both machines' memory."
