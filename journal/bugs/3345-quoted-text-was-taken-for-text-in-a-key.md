# Quoted text was taken for `text` in a `ROLLUP` key

- **Found by** the tester of the fixes to SQL, a model. No release has it.
- **Shown:** `code = 'x '::text` was answered as the key `code = 'x '`, which differs for a `char(n)`.
- **Cause:** the fix of bug 3340 gave an operand in quotes the type `text`, though it gets its type from the other operands.
- **Fix:** operands are bound in their places, and a cast to `text` counts.
- **Test:** the last statements of tests/dialect/cases/group_keys.sql.
