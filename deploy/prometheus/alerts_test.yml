# For `promtool test rules`: a sound cluster raises no alert, and a broken statement or a lost majority does.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'varve_log_slot{instance="m0"}', values: 1+1x20}
      - {series: 'varve_log_slot{instance="m1"}', values: 1+1x14 stale}
      - {series: 'varve_statements_total{instance="c0",outcome="finished"}', values: 0+100x20}
      - {series: 'varve_statements_total{instance="c0",outcome="broken"}', values: 0x14 1x5}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 17m
        exp_samples:
          - {labels: '{alertname="VarveReplicasLackMajority"}', value: 1}
          - {labels: '{alertname="VarveStatementsBroken"}', value: 1}
