# 7263. A correction beside `VACUUM` can bring back a summary's file with erased cells

- **Found by** the fixer of [7048](7048-vacuum-chased-corrections.md), a model, from reading.
- **Shown:** with corrections back to back, the serving state still had its old file after `VACUUM` had returned. No
  query shows the masked cells, but the store has them until they are folded or `VACUUM` runs without corrections.
- **Cause:** a correction prepares its state from the one that serves. `VACUUM` drops that one meanwhile, but the
  catalog takes any state whose files are not yet collected.
- **Open.** These were only reasoned. To refuse every state with a dropped file would also refuse those that race an
  ordinary fold. To hold the table's commits does not help, since a write prepares before it waits. The writers' turns
  cover only one coordinator. The registry should remember which objects `VACUUM` has dropped, and refuse a state that
  names one. That needs a field in the log and in checkpoints.
- **Test:** `test_no_correction_brings_back_the_cells_that_vacuum_has_dropped` in
  tests/integration/derived/test_upkeep_of_statements.py is expected to fail.
