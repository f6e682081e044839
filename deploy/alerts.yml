# Prometheus alert rules for Tidemark. They expect every node to be scraped by a job named `tidemark`.
# Each `runbook` is a section of the manual, which the package installs in /usr/share/doc/tidemark.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkNodeDown
        expr: up{job="tidemark"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/runbook.md#a-node-is-dead

      - alert: TidemarkNodeNotVoting
        expr: tidemark_voter == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has not caught up, so its site has one failure less to spare"
          runbook: docs/runbook-disks.md#a-disk-is-lost

      # The second part keeps firing when all of a site's nodes are gone, and none is left to report.
      - alert: TidemarkQuorumLost
        expr: >
          max by (site) (tidemark_leader) == 0
          or 0 * (max by (site) (max_over_time(tidemark_site_nodes[1d])) unless max by (site) (tidemark_leader))
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.site }} has no leader, and refuses every write"
          runbook: docs/runbook.md#a-site-has-lost-its-majority

      # One alert for each owner, however many sites hold its rows. Each site's freshest node speaks for it, so that
      # a node that is catching up does not count.
      - alert: TidemarkCopyLagging
        expr: >
          max by (owner) (min by (site, owner, table) (tidemark_copy_lag_seconds{mode!="own"})) > 5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A copy of {{ $labels.owner }} is {{ $value | humanizeDuration }} behind"
          runbook: docs/runbook.md#a-port-is-cut-off

      - alert: TidemarkRefusingWrites
        expr: >
          max by (blamed) (sum by (site, blamed) (rate(tidemark_refusals_blamed_total[1m]))
          / on (site) group_left sum by (site) (rate(tidemark_transactions_total[1m]))) > 0.01
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A site refuses {{ $value | humanizePercentage }} of transactions for lack of {{ $labels.blamed }}"
          runbook: docs/runbook.md#a-port-is-cut-off

      - alert: TidemarkOverloaded
        expr: >
          sum by (site) (rate(tidemark_refusals_total{sqlstate=~"53T01|57014"}[1m]))
          / sum by (site) (rate(tidemark_transactions_total[1m])) > 0.01
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.site }} sheds or times out {{ $value | humanizePercentage }} of transactions"
          runbook: docs/runbook-slow.md#a-site-is-overloaded

      # Change the limit to what your business needs. Reports and DDL may well take longer, so only functions count.
      - alert: TidemarkSlowFunction
        expr: >
          histogram_quantile(0.99, sum by (site, statement, le) (rate(tidemark_statement_seconds_bucket{statement=~".*[)]"}[5m]))) > 1
          and sum by (site, statement) (rate(tidemark_statement_seconds_count[5m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of {{ $labels.statement }} at {{ $labels.site }} is {{ $value | humanizeDuration }}"
          runbook: docs/runbook-slow.md#one-client-slows-its-port

      - alert: TidemarkManyConflicts
        expr: >
          sum by (site) (rate(tidemark_refusals_total{sqlstate="40001"}[5m]))
          / sum by (site) (rate(tidemark_transactions_total[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of transactions at {{ $labels.site }} lose to another, and must be retried"
          runbook: docs/runbook-slow.md#rows-are-hot

      - alert: TidemarkMemoryHigh
        expr: process_resident_memory_bytes > 1.25 * tidemark_memory_budget_bytes
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} uses {{ $value | humanize1024 }}B, well over its budget"
          runbook: docs/runbook-slow.md#a-node-is-over-its-memory-budget

      # A node forgets the last backup when it restarts, so Prometheus remembers it.
      - alert: TidemarkBackupOverdue
        expr: time() - max by (site) (max_over_time(tidemark_last_backup_timestamp_seconds[2d])) > 26 * 3600 and on (site) tidemark_site_nodes unless on (site) tidemark_backup_saved_timestamp_seconds
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "No backup has saved {{ $labels.site }} for over a day"
          runbook: docs/backups.md#making-one

      - alert: TidemarkBackupBehind
        expr: time() - max by (site) (tidemark_backup_saved_timestamp_seconds) > 120
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "The last minutes of {{ $labels.site }} are in no backup"
          runbook: docs/continuous-backups.md#saving

      - alert: TidemarkBackupGap
        expr: sum by (site) (increase(tidemark_backup_gaps_total[1h])) > 0
        labels: { severity: warning }
        annotations:
          summary: "The backup of {{ $labels.site }} has a gap, within which nothing can be restored"
          runbook: docs/continuous-backups.md#saving

      # The median over a site's neighbours blames the site whose clock is wrong, and not each of its neighbours.
      - alert: TidemarkClockOffset
        expr: >
          abs(quantile by (site) (0.5, tidemark_clock_offset_seconds)) > 0.02
          or max by (site) (tidemark_wall_clock_behind_seconds) > 0.02
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A clock at {{ $labels.site }} is {{ $value | humanizeDuration }} off, so lags may be understated"
          runbook: docs/runbook-slow.md#a-clock-is-wrong

      - alert: TidemarkDiskFilling
        expr: tidemark_disk_free_bytes < 2 * 2^30 or predict_linear(tidemark_disk_free_bytes[1h], 4 * 3600) < 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has under 2 GiB free, or will fill its disk within four hours"
          runbook: docs/runbook-disks.md#a-disk-is-full

      - alert: TidemarkDiskFull
        expr: tidemark_disk_full == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} is out of disk space"
          runbook: docs/runbook-disks.md#a-disk-is-full

      - alert: TidemarkDiskHung
        expr: tidemark_disk_hung == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.node }} has stopped taking writes"
          runbook: docs/runbook-disks.md#a-disk-hangs

      - alert: TidemarkDataSetAside
        expr: tidemark_data_set_aside == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} still keeps data that was damaged, or is another cluster's"
          runbook: docs/runbook-disks.md#a-node-has-found-damage

      # The node mends itself, but its machine needs looking at. This and the next stay on until the node is restarted.
      - alert: TidemarkDamageFound
        expr: tidemark_damage_found_total > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has found its own data damaged; check its disk"
          runbook: docs/runbook-disks.md#a-node-has-found-damage

      - alert: TidemarkNodeOutvoted
        expr: tidemark_outvoted > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} had wrong rows of {{ $labels.table }}, owner {{ $labels.owner }}"
          runbook: docs/runbook-data.md#copies-differ

      - alert: TidemarkCopiesDiffer
        expr: max by (site, table, owner) (tidemark_copy_differs) > 0
        labels: { severity: critical }
        annotations:
          summary: "Copies of {{ $labels.table }}, owner {{ $labels.owner }}, differ at {{ $labels.site }}"
          runbook: docs/runbook-data.md#copies-differ

      - alert: TidemarkScrubOverdue
        expr: tidemark_scrub_age_seconds > 3 * 86400
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has not read all of its files back for three days"
          runbook: docs/monitoring.md#finding-damage-early

      - alert: TidemarkCompareOverdue
        expr: max by (site) (tidemark_compare_age_seconds) > 3 * 86400
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.site }} has not compared all of its copies for three days"
          runbook: docs/monitoring.md#finding-damage-early

      - alert: TidemarkCertificateExpiring
        expr: tidemark_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.certificate }} certificate at {{ $labels.node }} expires within 30 days"
          runbook: docs/runbook.md#a-certificate-is-about-to-expire
