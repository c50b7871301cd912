# 3110. Four rare forms differ from PostgreSQL (open)

- **Found by** the fixer of the dialect, a model, with [bugs 3101 to 3109](3101-neighbours-of-the-dialects-bugs.md).

| Shown | Cause |
|---|---|
| `ROW(a.*) = ROW(b.*)` takes NULL fields for equal, as `a = b` does | Rows are compared by field before their columns are known |
| A JSON key keeps all of an alias of over 63 bytes | Only a result's names are cut, since a loaded column may have a longer one |
| `ARRAY[ARRAY[]::int[]]` is `{{}}`, not `{}` | An array of arrays is a list of lists |
| `('1 2'::int2vector)[0]` is empty | It is text, and only `pg_index`'s columns are read as vectors |

- **Fix:** none was tried yet.
- **Test:** expected to fail in whole_rows.sql and array_casts.sql, in tests/dialect/cases.
