# 2235. A summary that looked up a temporary table failed other sessions' `OPTIMIZE`

- **Found by:** the tester of clients, a model.
- **Seen:** `42P01` from `OPTIMIZE` of the lasting table.
- **Cause:** only the summarized table was checked for being temporary.
- **Fix:** a summary, a sorted copy and a lasting table's foreign key get `42P16` for a temporary table, as a view or a
  policy does. One that is already stored no longer fails `OPTIMIZE`, by [2015](2015-a-readers-view-fails-optimize.md).
- **Test:** `test_nothing_of_a_lasting_table_rests_on_a_temporary_one` in
  tests/integration/derived/test_upkeep_apart.py.
- **Cost:** none.
