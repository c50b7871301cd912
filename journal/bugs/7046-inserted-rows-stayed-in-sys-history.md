# 7046. `sys.history` kept the values of an `INSERT` with a subquery

- **Found by** the testers of users' reports and of access, both models.
- **Shown:** a card's number was in `sys.history` after its row had been deleted and its version had expired.
- **Cause:** only rows that waited in memory got the short text.
- **Fix:** `TextOfCommit` leaves out each list after `VALUES` of an `INSERT` or `MERGE`, by its tokens.
- **Cost:** such a statement is tokenized once more, unless it has nothing but plain values.
- **Test:** `test_the_history_of_versions_has_no_inserted_row` in tests/integration/sessions/test_query_history.py.
