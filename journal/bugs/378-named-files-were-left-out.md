# 378. `varve load` left out what it was given by name

- **Found by** a tester of the fixes, a model. It came from the fix of bug 329.
- **Shown:** `_temporary/2026/jan.csv`, or a folder `_late` with only `000000_0`, was skipped beside another file.
- **Cause:** any folder of digits passed for a job's attempt, and files without a known ending for no data.
- **Fix:** only what Spark and Hadoop name themselves is skipped: their tasks' folders, and `_logs/history`. Other files
  in `_temporary/0` to `_temporary/99` are refused with the spelling that loads them, and `_temporary/2026` loads.
  A named `_late.csv.zst` no longer passes for a marker.
- **Test:** `test_a_named_file_below_temporary_is_loaded_or_refused` and the next in
  tests/integration/loads/test_load_values.py. The test of 329 now has a job's real layout; its old file is refused.
- **Cost:** `dir/*` is refused if it finds another tool's folder of notes, such as `_reports`. Name `dir` instead.
