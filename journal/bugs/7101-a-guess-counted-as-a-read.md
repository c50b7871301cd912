# A transaction that corrected an old day by UUIDs conflicted with every load

- **Found by** the tester of the core, a model. No release has it.
- **Shown:** from 2 million rows on, `MERGE`, `UPDATE` and `DELETE` of an old day got `40001` after any load of today.
- **Cause:** the new estimate of a key's values listed the table's files. `Unwatched` does not take off the watcher of a change, which noted that listing as a read of all rows.
- **Fix:** a guess lists files through `FilesForGuesses`, which no watcher sees. The trial of a condition's values asked in the same way, and uses it too.
- **What lost:** having `Unwatched` take that watcher off. Summaries and kept results use it too, and count on a changed table to stay opaque.
- **Cost:** none.
- **Test:** `test_a_guess_of_the_planner_is_no_read` in tests/integration/writes/test_conflicts_by_rows.py.
