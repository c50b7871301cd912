# 3833. A map of an empty array is refused

- **Found by** the tester of the fixes to SQL, a model.
- **Shown:** in `postgres`, `map(ARRAY['k'], ARRAY[a])` gets `22000` if `a` is empty or NULL. It works with `[a]`, in `duckdb`, and in 0.3.0.
  The changelog names the new meaning of `ARRAY[a]`, but what only DuckDB accepts is promised to work.
- **Cause:** since the fix of bug 3110, an array of empty arrays is `{}` as in PostgreSQL, also as an argument of DuckDB's own functions.
- **Fix:** an `ARRAY[...]` that is written as an argument of `map`, `len`, `flatten` or a `list_` function stays a list of lists
  (`PassArraysAsLists`). PostgreSQL has none of those.
- **Not chosen:** respelling it as `[a]`, after which it would no longer be the key of `GROUP BY ARRAY[a]`.
- **Unchanged:** an `ARRAY[a]` that arrives as a column or a group's key is `{}`, as the changelog says.
- **Test:** `test_a_map_takes_an_empty_array_as_a_value` in tests/integration/access/test_neighbours_of_late_fixes.py.
