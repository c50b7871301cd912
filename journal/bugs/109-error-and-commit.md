# 109. `varve sql -c` printed an error and committed

- **Found by** the tester of clients, a model.
- **Shown:** `0A000` for `INSERT ...; COPY ... TO STDOUT`, and the row was there.
- **Cause:** the client gave up on a message that the server ran to its end.
- **Fix:** it prints the data of the `COPY`. If it cannot write its output, it says `40003`. A read error on standard
  input is no longer its end.
- **Test:** `test_varve_sql_receives_a_copy` and `test_varve_sql_says_when_the_outcome_is_unknown` in
  tests/integration/cluster/test_truthful_reports.py.
