# 2105. Days that were added across a skipped date were one too many

- **Found** by the tester who tried other systems' public bug reports, a model: in `Pacific/Apia`, 25 December 2011 plus 10
  days was 5 January.
- **Cause:** ICU adds 24 hours for each day, and then mends only the time of day.
- **Fix:** `zoned-days-count-skipped-dates.patch` adds to the local day's number, and converts afterwards.
- **Test:** "a date that the zone skipped counts among the days that are added" in `tests/answers/time_zones.sql`, which
  fails on 0.3.0.
- **Cost:** not timed.
