# 2805. A policy's long texts outgrow a small coordinator (open)

- **Found** as a lead by an earlier tester or fixer, and repeated by the fixer of access, both models.
- **Shown:** a subquery gave 4 MB of text, just under the limit for a coordinator of 256 MB. A self-join got `53200`,
  and the process peaked at up to 358 MB, where 320 are promised. That held for 4, 1,000 and 9,900 texts.
- **Cause:** not traced. The test is copied for each scan, and serialised with each plan.
- **Tried:** only those measurements. A lower limit would refuse more, so the texts should be shared, as a set of
  integer keys is.
- **Test:** `test_a_policy_may_have_as_much_text_as_the_limit_says` in tests/integration/limits/test_long_rows.py is
  expected to fail.
