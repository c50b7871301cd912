# 3110. Two rare forms differ from PostgreSQL (open)

- **Found by** the fixer of the dialect, a model, with [bugs 3101 to 3109](3101-neighbours-of-the-dialects-bugs.md).
- **Shown:** a JSON key keeps all of an alias of over 63 bytes. `ARRAY[ARRAY[]::int[]]` is `{{}}`, not `{}`.
- **Cause:** only a result's names are cut, since a loaded column may have a longer one. An array of arrays is a list of lists.
- **Fix:** none was built. Cutting every key would shorten those of loaded columns, and could make two alike.
- **Test:** expected to fail in whole_rows.sql and array_casts.sql, in tests/dialect/cases.
