# 3964. A staged table closes the published table's past

- **Found by** the fixer of bug 3516, a model, who noted it as a limit of the rule. It was repeated by the auditor of open bugs, a model.
- **Shown:** each rebuild granted `staging`, published it, and created the next. The reader got `42501` for the past of `sales`, which she
  reads if the grant comes after the rename. She also got it once a stranger with row security had the staging name. 0.3.0 answers
  both, and `READ` promises any retained version.
- **Cause:** the rule cannot tell a published name from a spare one, and closes in doubt ([3516](3516-the-next-staged-table-closes-a-past.md)).
- **Fix:** none. The rule that opened more leaked (bugs 3700 and 3817).
- **Tests:** `test_the_next_staged_table_needs_no_grant_though_earlier_ones_had_it` and the next
  in tests/integration/access/test_spare_names.py, expected to fail.
