# 4191. The whole days across a skipped date were one too few

- **Found by** the checker of plans, a model, among the neighbours of [2105](2105-days-across-a-skipped-date.md).
- **Shown:** in `Pacific/Apia`, `date_sub('day', ...)` from 25 December 2011 to 4 January was 9, though adding 10 days leads there.
- **Cause:** ICU counts steps of 24 hours, and mends only the part of a change of the offset that is under a day.
- **Fix:** `zoned-differences-count-skipped-dates.patch` adds that change's whole days.
- **Wrong guess:** that `time_bucket`, which uses this count, was a day off too. It tries one day more anyway.
- **Test:** "a date that the zone skipped counts in differences and buckets" in `tests/answers/time_zones.sql`, whose second query failed before.
- **Cost:** not timed.
