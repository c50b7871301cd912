# 3514. A name loses its renamed table's loads

- **Found by** the tester of the last fixes to access and loads, a model.
- **Shown:** a renamed table loaded an object, was copied, and was then restored, or replaced and filled in one commit. The copy
  got the old name, and `ONLY_NEW` doubled the object's rows. A build from before the fix of bug 3406 refused that. It is the
  same if the table was replaced by an empty one before its load. 0.3.0 doubles them in each case.
- **Cause:** `EarlierTables::Following` overwrites the name's record with the table's newest. It misses a replacement that has
  no record yet.
- **Fix:** one rule in place of the cases: nothing is a copy of rows that came after it. `EarlierTables` is a list of the records that
  tables had when they were dropped, renamed or restored, and a name reads it along the renames. A record dates its other rows,
  so nobody has to decide when a name stops following.
- **Also mended:** rows were doubled if a filled table caught up from its renamed predecessor, or got back by a query what a
  restore had undone.
- **Works again:** a reload in another order, if only `ONLY_NEW` had changed the earlier table since, and a load beside rows that
  are older than the object's first load.
- **Still refused:** a reload in several statements once it has taken a new object, which may be an export (bug 2952). So is
  one after `TRUNCATE` of a rebuilt table, which would double what a staging table had passed on. 0.3.0's manual says that
  `TRUNCATE` keeps the record.
- **Not taken:** one record for each name, which doubles the memory. Nor the store's times, which need a second clock.
- **Limit:** `ONLY_NEW` of a table's own export doubles its rows, since it knows only objects. A later table that repeats both
  loads now has them twice as well.
- **Cost:** after a restore, an `INSERT` or a new object that precedes the reload brings `55000`. So it does in a table that shares
  a feed with its renamed predecessor, if it comes between their loads of one object.
- **Tests:** tests/integration/loads/test_records_of_replaced_tables.py. Of 90 histories of tests/support/feed_model.py, 11 doubled
  rows before the fix and none after it. The test plays six, with two of those. The unit test's random loads now take what a restore
  undid without `ONLY_NEW`.
- **Partly undone** by the fixes of bugs 3880 and 3882.
