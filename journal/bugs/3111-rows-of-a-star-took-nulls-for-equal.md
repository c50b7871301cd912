# 3111 and 3112. `ROW(a.*) = ROW(b.*)` took NULLs for equal, and a vector's subscript gave a character

- **Found by** the fixer of the dialect, a model, with [bugs 3101 to 3109](3101-neighbours-of-the-dialects-bugs.md).
- **Shown:** the comparison was true where PostgreSQL gives NULL. `('1 2'::int2vector)[0]` was empty text, not 1.
- **Cause:** rows are compared by field while they are syntax, before a star's columns are known. A vector is held as text.
- **Fix:** such rows are compared by field once they are bound. The subscript is refused, except on `pg_index`'s columns.
- **Test:** whole_rows.sql and array_casts.sql in tests/dialect/cases.
