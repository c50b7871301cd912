# 2800. RESTRICT dropped what a view needs

- **Found** as a lead by an earlier tester or fixer, and repeated by the fixer of access, both models.
- **Shown:** `DROP TABLE`, `DROP VIEW` and `DROP COLUMN` with `RESTRICT` broke views.
- **Cause:** the word was skipped, as when all views found their tables by name.
- **Fix:** in the dialect `postgres` it gets `2BP01`, also for a table or view that a policy reads. Without the word, a
  drop still breaks them until `UNDROP`.
- **Test:** `test_restrict_keeps_what_is_needed` in tests/integration/access/test_dependents.py.
