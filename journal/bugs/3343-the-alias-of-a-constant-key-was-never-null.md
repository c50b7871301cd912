# The alias of a constant `ROLLUP` key was never NULL

- **Found by** the tester of the fixes to SQL, a model. No release has it.
- **Shown:** `SELECT 'web' ch ... GROUP BY ROLLUP (1) HAVING ch IS NOT NULL` kept the total.
- **Cause:** an alias is replaced by its expression, and since the fix of bug 2103 a constant is no key by itself.
- **Fix:** such an alias is replaced by its key (`zzzz-keys-go-by-their-outline.patch`).
- **Test:** tests/answers/group_keys.sql.
