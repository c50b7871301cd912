# 2805. A policy's long texts outgrow a small coordinator

- **Found** as a lead by an earlier tester or fixer, and repeated by the fixer of access, both models.
- **Shown:** a subquery gave 4 MB of text, just under the limit for a coordinator of 256 MB. A self-join got `53200`,
  and the process peaked at up to 358 MB, where 320 are promised. That held for 4, 1,000 and 9,900 texts.
- **Cause:** pruning made each text both ends of a range, and copied that predicate some 50 times, partly by lists in braces. A
  debugger counted about 450 MB of such copies for one scan, and about 200 MB of all other large allocations.
- **Wrong guess:** that serialising the plan was to blame, so that the texts should be shared as a set.
- **Fix:** statistics keep 64 bytes of a value, so a predicate keeps 65 and then only rules files out. The lists in braces are gone.
  With 1,000 texts the self-join now peaks at 125 MB.
- **Left:** each scan still has its own copy in the plan. Four scans under 9,900 texts get `53200`, at 245 MB.
- **Test:** `test_a_policy_may_have_as_much_text_as_the_limit_says` in tests/integration/limits/test_long_rows.py.
