# A message was first read in the earlier dialect

- **Found by** the tester of the operator's tools, a model.
- **Shown:** in `duckdb`, `SET dialect = postgres; CREATE TABLE t (n numeric)` gets `0A000` as one message, which is how
  `varve sql -c` sends it, and works as two. 0.3.0 does the same. Seventeen scripts in each direction gave no wrong answer.
- **Cause:** `ParseAll` read the whole message in the session's dialect, and already checked the columns' types.
- **Fix:** it goes on in the dialect that a `SET` names. After `RESET`, the rest must still be valid in both.
- **What failed:** a message was read again from its start when the dialect changed, so a `SET` then outlasted a later `RESET ALL`.
  Now only the rest is read again.
- **Test:** `test_the_rest_of_a_message_may_be_valid_only_in_the_new_dialect` in tests/dialect/test_choice.py.
