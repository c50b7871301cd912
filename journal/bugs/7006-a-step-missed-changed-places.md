# A summary missed an update of a number's decimal places

- **Found by** the tester of summaries, a model.
- **Shown:** after `SET price = round(price, 6)` of a bare `numeric`, a served sum kept its old zeros as text, and a quotient its old digits.
- **Cause:** the step compared only the listed columns of changed rows, but a measure reads the hidden column of places.
- **Fix:** it compares all stored columns of those that it reads. `table_changes` and the steps share `TextsToCompare`.
- **Cost:** none was measured. The step reads one more column of the changed files.
- **Test:** `test_numbers_that_differ_only_in_their_places` in tests/integration/derived/test_what_steps_tell_apart.py.
