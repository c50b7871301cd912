# Long keys of a ROLLUP took quadratic work

- **Found by** an existing test, after the fix of [7065](7065-a-rollup-key-in-a-second-spelling.md). No release has it.
- **Shown:** two `CASE`s of 2,000 branches took 41 core-seconds to bind.
- **Cause:** each part of a selected expression was compared with the whole key, which was bound again for each.
- **Fix:** a key that is over eight times as long as a part, plus 64, is not that part in another spelling. A text counts by its characters, since it may spell an array. Keeping the
  bound key instead would have left the samples quadratic.
- **Cost:** none. The whole test now takes 3 s.
- **Test:** `test_long_keys_of_a_rollup_are_matched_in_linear_work` in tests/integration/limits/test_costly_statements.py.
