# 2093. A quotient was refused after a subquery

- **Found by** the reader of the journal, a model, as known issue [1351](1351-places-that-are-not-followed.md).
- **Shown:** dividing a quotient again got `0A000` after a lateral subquery, `percentile_disc`, `mode` or `EXCEPT`.
- **Cause:** those steps had no companion column for the places.
- **Fix:** `EXCEPT` and `INTERSECT` become joins that pass the left side's companion. The two aggregates look the places up among
  their rows. A subquery gets the least and the most places of the outer rows that it runs for, as two more outer columns.
  They are the same for all those rows, so no join or group of the subquery needs a new key. If they differ, the places are unknown.
- **What failed:** as a join, `EXCEPT` no longer gave a `char(n)` and a text their common type. Now padding is followed first.
- **Cost:** a window over the outer rows, and two sorted lists for each group. Both arise only where places vary and are needed.
- **Still refused:** the rest of 1351, which is arrays, rows' fields, `EXCEPT ALL`, `INTERSECT ALL`, a correlated `WITH` and a
  recursive `UNION`.
- **Test:** tests/dialect/cases/followed_places.sql.
