# The history lacked statements that the manual says it has

- **Found by** the tester of clients, a model.
- **Shown:** `FETCH`, `MOVE`, `CLOSE`, `DEALLOCATE` and statements that got `25P02` were not recorded.
- **Cause:** the protocol runs the first four without the session, which refused the others before it began their record.
- **Fix:** the protocol asks the session for a record (`OwnStatement`), which for a `FETCH` ends with its rows. Both record their
  early refusals, also those of `DECLARE`. **Cost:** one record for each such statement. A cursor's work stays with its `DECLARE`.
- **Test:** tests/integration/sessions/test_recorded_statements.py.
