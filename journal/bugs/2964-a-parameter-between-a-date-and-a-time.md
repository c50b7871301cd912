# A parameter beside a date and a time gets the other type

- **Found by** the tester of the fixes to repeats and parameters, a model.
- **Shown:** `$1 BETWEEN day AND ts`, and `GROUP BY day < $1 ORDER BY max(ts) < $1`, give other rows than in PostgreSQL.
  0.3.0 has it too.
- **Cause:** PostgreSQL types it by the lower bound, and by `ORDER BY` before `GROUP BY`.
- **Fix:** none was tried yet.
- **Test:** expected to fail in tests/integration/sessions/test_jobs_and_late_rows.py.
