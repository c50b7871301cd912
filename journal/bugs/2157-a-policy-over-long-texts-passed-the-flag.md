# 2157. A policy over long texts passed the memory flag

- **Found** by the tester of stress, a model: 9,990 texts of 8 KB took a coordinator of 512 MB to 676 MB.
- **Cause:** the policy's test was built for nobody, so that it could be kept, and nothing refuses such memory.
- **Fix:** a test that would take over a sixteenth of the node is built under its statement's account, and is not kept.
- **That was not enough:** the peak stayed at 330 MB of 256. So a subquery's texts may take only 1/64 of the memory, past
  which the statement gets `53200`. With 1/32, texts just within it still took 327 MB.
- **Test:** `test_a_policy_over_long_texts_stays_within_the_flag` in tests/integration/limits/test_long_rows.py.
- **Cost:** such a policy is evaluated for each statement.
