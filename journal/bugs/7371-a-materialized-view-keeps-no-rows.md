# 7371: A materialized view keeps no rows (open)

- **Found by** the manual's checker, a model, among [its caveats](../caveats-of-the-manual.md).
- **How it showed.** After `TRUNCATE` of its table, the view is empty. In PostgreSQL it keeps its rows until `REFRESH`, so a program that uses
  one as a snapshot loses it here. Creating it gives a notice, and the table's past has the rows for as long as its retention.
- **Cause.** It is a view with summaries, by design.
- **Tried.** No fix. It would have to read the version of its last `REFRESH`, and keep that version's files.
- **Test.** `test_a_materialized_view_keeps_its_rows_until_it_is_refreshed` in tests/differential/test_caveats.py passes on PostgreSQL, and is expected to fail on Varve.
