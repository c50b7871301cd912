# A summary whose keys hashed alike was never built, and nothing said why

- **Found by** the tester of reports and the reviewer of the design, both models.
- **Shown:** with unique keys such as `SKU-0002-0000006`, `OPTIMIZE` succeeded, but the summary never served and had no error.
- **Cause:** keys with [one hash](7002-a-hash-stood-for-a-class.md) passed for repeats. And no look-up that could not be made gave a reason.
- **Fix:** keys are compared by digests. `sys.derived` names the table that is missing or too large, the column that is missing or
  of an unfit type, or the look-up that finds several rows. Such a reason brings no pause, so the build follows the repair at once.
- **Cost:** none beyond that of the digests.
- **Test:** `test_keys_that_hash_alike` and `test_a_summary_that_cannot_be_built_says_why` in
  tests/integration/derived/test_what_steps_tell_apart.py.
