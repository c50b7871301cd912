# Prometheus's alert rules for Varve. They expect the nodes in a job called varve.
groups:
  - name: varve
    rules:
      - alert: VarveNodeDown
        expr: up{job="varve"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: VarveReplicasLackMajority
        expr: count(varve_log_slot) < 2 or absent(varve_log_slot)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Fewer than two replicas answer, so no statement can run."
      - alert: VarveStatementsBroken
        expr: increase(varve_statements_total{outcome="broken"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Statements fail on {{ $labels.instance }} by the system's own fault. Its log says why."
      - alert: VarveStatementsRefused
        expr: sum(rate(varve_statements_total{outcome="refused"}[5m])) > 0.01 * sum(rate(varve_statements_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of statements are refused. A warehouse may be too small."
      - alert: VarveStatementsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(varve_statement_seconds_bucket[5m]))) > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of statements take more than 10 s."
      - alert: VarveStoreFailing
        expr: rate(varve_store_failures_total[5m]) > 0.05 * (rate(varve_store_read_seconds_count[5m]) + rate(varve_store_write_seconds_count[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Over 5% of the requests from {{ $labels.instance }} to the object store fail."
      - alert: VarveOutOfMemory
        expr: increase(varve_memory_stops_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has stopped statements for lack of memory."
      - alert: VarveCertificateExpires
        expr: varve_certificate_seconds_left < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within a week."
      - alert: VarveUnexpectedFallback
        expr: increase(varve_unexpected_fallbacks_total[1h]) > 0
        labels: {severity: info}
        annotations:
          summary: "A bug made {{ $labels.instance }} take a slower path. Its log says which."
