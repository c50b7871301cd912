# One table's failed summary stopped another table's, and showed its values there

- **Found by** the tester of summaries, a model.
- **Shown:** an overflow in `south` was the error of `north`'s like summary, which then took no load in.
- **Cause:** tables with alike definitions share a set, and `BuildFailures` kept failures by the set alone.
- **Fix:** it keeps them by set and table, for sorted copies too. Only a table's own new state ends its failure.
- **Cost:** none. A table and its clone now each try a failing build.
- **Test:** `test_a_failure_belongs_to_its_own_table` in tests/integration/derived/test_what_steps_tell_apart.py.
