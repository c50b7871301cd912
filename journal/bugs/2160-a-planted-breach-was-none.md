# 2160. A planted breach was sometimes none

- **Found** by a failed run of CI on a busy machine: the checker rightly accepted a record in which a test had planted a "breach".
- **Cause:** two plants lowered a read's version by 3. A read may have any version from the newest that a client had been told,
  and when three commits are under way, that is 3 lower. One went from 284 to 281, which was just that floor.
- **Fix:** both plants work out the floor from the record, and go one below it. They also take the read out of its transaction,
  whose later reads may be behind. That is stricter than before, since it tests the checker at its very bound.
- **Tests:** `read_of_an_older_version` and `temporary_table_read_at_an_older_version` in `tests/promises/test_promises.py`.
- **Cost:** none. The run, its faults and the checker are unchanged.
