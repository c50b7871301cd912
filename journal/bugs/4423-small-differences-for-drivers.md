# 4423. Four small differences for drivers (one is open)

- **Found by** the tester of clients, a model.
- **Tests:** in tests/differential/test_sent_by_drivers.py.

| Shown | Cause | Outcome |
|---|---|---|
| `20240131` was a date as a literal, but got `22P02` as a parameter | Only the cast put the hyphens in | Fixed: both use `WithHyphens`. Loads keep the forms that their manual lists. `test_a_date_needs_no_hyphens` |
| `SHOW TimeZone`, `DateStyle` and `IntervalStyle` named their column in lower case | Only `pg_settings` knew the capitals | Fixed in `postgres`: both use `WithCapitals`. `test_show_spells_its_column_as_postgres_does` |
| A binary `COPY` of `varchar[]` names `varchar` as its element, while a query is described as `text[]` | The fix of [3740](3740-binary-copy-of-varchar-arrays.md) | Kept: those are PostgreSQL's bytes, and it loads no others into such a column. That a `varchar` arrives as `text` is in the manual |
| `set_config` with a new value gets `0A000` | A query cannot reach its session | Open. No fix was tried, since it needs a new way to change a session. `test_set_config_changes_the_zone` is expected to fail |
