# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: each fault raises its own alert, and a healthy site H raises none
    interval: 15s
    input_series:
      - { series: 'tidemark_leader{site="H",node="H-1"}', values: 1x80 }
      - { series: 'tidemark_leader{site="H",node="H-2"}', values: 0x80 }
      - { series: 'tidemark_site_nodes{site="H",node="H-1"}', values: 3x80 }
      - { series: 'tidemark_copy_lag_seconds{site="H",node="H-1",owner="A",table="t",mode="lazy"}', values: 0.1x80 }
      - { series: 'tidemark_copy_lag_seconds{site="H",node="H-2",owner="A",table="t",mode="lazy"}', values: 60x80 }
      - { series: 'tidemark_transactions_total{site="H"}', values: 0+10000x80 }
      - { series: 'tidemark_refusals_blamed_total{site="H",blamed="A"}', values: 0+1x80 }
      - { series: 'tidemark_disk_free_bytes{site="H"}', values: 1e11x80 }
      - { series: 'tidemark_clock_offset_seconds{site="H",peer_site="Fast"}', values: -0.09x80 }
      - { series: 'tidemark_clock_offset_seconds{site="H",peer_site="A"}', values: 0.002x80 }
      - { series: 'tidemark_clock_offset_seconds{site="H",peer_site="B"}', values: -0.001x80 }
      - { series: 'tidemark_wall_clock_behind_seconds{site="H",node="H-1"}', values: 0.015x80 }
      - { series: 'tidemark_clock_offset_seconds{site="Fast",peer_site="H"}', values: 0.09x80 }
      - { series: 'tidemark_wall_clock_behind_seconds{site="Slow",node="Slow-2"}', values: 0.05x80 }
      - { series: 'tidemark_leader{site="Minority",node="Minority-1"}', values: 0x80 }
      - { series: 'tidemark_leader{site="Gone",node="Gone-1"}', values: 1 1 stale }
      - { series: 'tidemark_site_nodes{site="Gone",node="Gone-1"}', values: 3 3 stale }
      - { series: 'up{job="tidemark",instance="gone"}', values: 1 1 0x78 }
      - { series: 'tidemark_voter{site="B"}', values: 0x80 }
      - { series: 'tidemark_copy_lag_seconds{site="B",node="B-1",owner="Gone",table="t",mode="lazy"}', values: 0+15x80 }
      - { series: 'tidemark_transactions_total{site="B"}', values: 0+100x80 }
      - { series: 'tidemark_refusals_blamed_total{site="B",blamed="Gone"}', values: 0+30x80 }
      - { series: 'tidemark_refusals_total{site="B",sqlstate="53T01"}', values: 0+30x80 }
      - { series: 'tidemark_disk_free_bytes{site="B"}', values: 1e11-1e9x80 }
      - { series: 'tidemark_disk_full{site="C"}', values: 1x80 }
    promql_expr_test:
      - expr: count by (alertname, site, owner, blamed) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples:
          - { labels: '{alertname="TidemarkNodeDown"}', value: 1 }
          - { labels: '{alertname="TidemarkNodeNotVoting",site="B"}', value: 1 }
          - { labels: '{alertname="TidemarkQuorumLost",site="Minority"}', value: 1 }
          - { labels: '{alertname="TidemarkQuorumLost",site="Gone"}', value: 1 }
          - { labels: '{alertname="TidemarkCopyLagging",owner="Gone"}', value: 1 }
          - { labels: '{alertname="TidemarkRefusingWrites",blamed="Gone"}', value: 1 }
          - { labels: '{alertname="TidemarkOverloaded",site="B"}', value: 1 }
          - { labels: '{alertname="TidemarkClockOffset",site="Fast"}', value: 1 }
          - { labels: '{alertname="TidemarkClockOffset",site="Slow"}', value: 1 }
          - { labels: '{alertname="TidemarkDiskFilling",site="B"}', value: 1 }
          - { labels: '{alertname="TidemarkDiskFull",site="C"}', value: 1 }

  - name: damage and copies that differ raise their alerts, and a healthy site H raises none
    interval: 15s
    input_series:
      - { series: 'tidemark_damage_found_total{site="H",node="H-1"}', values: 0x80 }
      - { series: 'tidemark_outvoted{site="H",node="H-1"}', values: 0x80 }
      - { series: 'tidemark_copy_differs{site="H",node="H-1"}', values: 0x80 }
      - { series: 'tidemark_scrub_age_seconds{site="H",node="H-1"}', values: 0+15x80 }
      - { series: 'tidemark_compare_age_seconds{site="H",node="H-1"}', values: 0+15x80 }
      - { series: 'tidemark_damage_found_total{site="A",node="A-1"}', values: 0x10 1x69 }
      - { series: 'tidemark_disk_hung{site="H",node="H-1"}', values: 0x69 1x2 0x8 }
      - { series: 'tidemark_data_set_aside{site="H",node="H-1"}', values: 0x40 1x40 }
      - { series: 'tidemark_disk_hung{site="D",node="D-1"}', values: 1x80 }
      - { series: 'tidemark_data_set_aside{site="D",node="D-2"}', values: 1x80 }
      - { series: 'tidemark_outvoted{site="A",node="A-2",table="t",owner="A"}', values: 1x80 }
      - { series: 'tidemark_copy_differs{site="B",node="B-1",table="t",owner="A"}', values: 1x80 }
      - { series: 'tidemark_copy_differs{site="B",node="B-2",table="t",owner="A"}', values: 1x80 }
      - { series: 'tidemark_scrub_age_seconds{site="C",node="C-1"}', values: 259000+15x80 }
      - { series: 'tidemark_compare_age_seconds{site="C",node="C-1"}', values: 259000+15x80 }
    promql_expr_test:
      - expr: count by (alertname, site, table, owner) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples:
          - { labels: '{alertname="TidemarkDamageFound",site="A"}', value: 1 }
          - { labels: '{alertname="TidemarkDiskHung",site="D"}', value: 1 }
          - { labels: '{alertname="TidemarkDataSetAside",site="D"}', value: 1 }
          - { labels: '{alertname="TidemarkNodeOutvoted",site="A",table="t",owner="A"}', value: 1 }
          - { labels: '{alertname="TidemarkCopiesDiffer",site="B",table="t",owner="A"}', value: 1 }
          - { labels: '{alertname="TidemarkScrubOverdue",site="C"}', value: 1 }
          - { labels: '{alertname="TidemarkCompareOverdue",site="C"}', value: 1 }

  - name: a certificate raises its alert 30 days before it expires
    interval: 15s
    input_series:
      - { series: 'tidemark_certificate_expiry_timestamp_seconds{site="A",node="A-1",certificate="node"}', values: 2500000x10 }
      - { series: 'tidemark_certificate_expiry_timestamp_seconds{site="H",node="H-1",certificate="node"}', values: 2700000x10 }
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TidemarkCertificateExpiring",site="A"}', value: 1 }

  - name: latency, conflicts, memory and an old backup raise their alerts, and a healthy site H raises none
    interval: 1m
    input_series:
      - { series: 'tidemark_statement_seconds_bucket{site="H",statement="book()",le="0.1"}', values: 0+600x1700 }
      - { series: 'tidemark_statement_seconds_bucket{site="H",statement="book()",le="+Inf"}', values: 0+600x1700 }
      - { series: 'tidemark_statement_seconds_count{site="H",statement="book()"}', values: 0+600x1700 }
      - { series: 'tidemark_statement_seconds_bucket{site="A",statement="book()",le="1.0"}', values: 0+500x1700 }
      - { series: 'tidemark_statement_seconds_bucket{site="A",statement="book()",le="2.0"}', values: 0+600x1700 }
      - { series: 'tidemark_statement_seconds_bucket{site="A",statement="book()",le="+Inf"}', values: 0+600x1700 }
      - { series: 'tidemark_statement_seconds_count{site="A",statement="book()"}', values: 0+600x1700 }
      - { series: 'tidemark_transactions_total{site="A"}', values: 0+600x1700 }
      - { series: 'tidemark_refusals_total{site="A",sqlstate="40001"}', values: 0+100x1700 }
      - { series: 'process_resident_memory_bytes{site="A",node="A-1"}', values: 2e9x1700 }
      - { series: 'tidemark_memory_budget_bytes{site="A",node="A-1"}', values: 1e9x1700 }
      - { series: 'process_resident_memory_bytes{site="H",node="H-1"}', values: 1e9x1700 }
      - { series: 'tidemark_memory_budget_bytes{site="H",node="H-1"}', values: 1e9x1700 }
      - { series: 'tidemark_last_backup_timestamp_seconds{site="A",node="A-1"}', values: 60x1700 }
      # It has restarted since its backup.
      - { series: 'tidemark_last_backup_timestamp_seconds{site="H",node="H-1"}', values: 0x1000 60000x100 0x600 }
      - { series: 'tidemark_site_nodes{site="A",node="A-1"}', values: 1x1700 }
      - { series: 'tidemark_site_nodes{site="H",node="H-1"}', values: 1x1700 }
      - { series: 'tidemark_leader{site="A",node="A-1"}', values: 1x1700 }
      - { series: 'tidemark_leader{site="H",node="H-1"}', values: 1x1700 }
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 28h
        exp_samples:
          - { labels: '{alertname="TidemarkSlowFunction",site="A"}', value: 1 }
          - { labels: '{alertname="TidemarkManyConflicts",site="A"}', value: 1 }
          - { labels: '{alertname="TidemarkMemoryHigh",site="A"}', value: 1 }
          - { labels: '{alertname="TidemarkBackupOverdue",site="A"}', value: 1 }

  - name: a continuous backup that stops or has a gap, and one at H that keeps up
    interval: 1m
    input_series:
      - { series: 'tidemark_backup_saved_timestamp_seconds{site="A",node="A-1"}', values: 60x20 }
      - { series: 'tidemark_backup_gaps_total{site="A",node="A-1"}', values: 0x10 1x10 }
      - { series: 'tidemark_backup_saved_timestamp_seconds{site="H",node="H-1"}', values: 0+60x20 }
      - { series: 'tidemark_backup_saved_timestamp_seconds{site="H",node="H-2"}', values: 0x20 }
      - { series: 'tidemark_backup_gaps_total{site="H",node="H-1"}', values: 0x20 }
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TidemarkBackupBehind",site="A"}', value: 1 }
          - { labels: '{alertname="TidemarkBackupGap",site="A"}', value: 1 }
