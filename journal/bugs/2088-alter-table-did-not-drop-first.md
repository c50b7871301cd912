# `ALTER TABLE` did not run its drops first

- **Found by** the tester of the dialect, a model.
- **Shown:** `ALTER note SET DEFAULT 'new', ALTER note DROP DEFAULT` left no default.
- **Cause:** the parts ran from left to right.
- **Fix:** in `postgres`, the parser orders them: drops, changes of type, the rest. The logged command has only the
  outcome, so old entries replay as before.
- **Test:** tests/dialect/cases/inferred_types.sql.
- **Cost:** none.
