# 4100. Expired tables pile up behind a live one

- **Found by** the fixer of bug 3963, a model, by reading.
- **Shown:** a table was staged as `new`, published and left alone. Two others were then rebuilt in turn through `new`. Their expired tables
  stayed in the catalog, without files, where they count towards the limit of 100,000. A unit test shows that. By reading, it was so before
  the fix of 3963, which adds the tables that came by one name in different ways. A run on a cluster did not reach the limit: on a busy
  machine, it ended after 40,000 tables with "still catching up with the metadata log".
- **Cause:** the first table may be dropped one day, and later holders of its names then have a say in its past. Each ties `new` to another name.
- **Fix:** none. Forgetting them would bring back bug 3963. It needs a record of the ties between names that does not go through tables.
- **Test:** `TablesThatShareAStagingNameAreForgottenThoughAnEarlierOneStays` in tests/unit/catalog/lineage_test.cpp, expected to fail.
- **Status:** Fixed by [families of names](../families-of-names.md), each of which keeps at most eight expired tables.
