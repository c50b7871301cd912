# A swapped dimension dropped the state that served the past

- **Found by** the testers of the checks and of the journal, both models. It had failed CI, and was put down to load.
- **Shown:** seconds after a looked-up table was swapped or rebuilt, queries of the version before read rows.
- **Cause:** `HasOwnPast` asked the new table whether it retained a version from before its own making.
- **Fix:** it asks the table that the earlier state names. That came with the work that followed 0.5.0, and both testers' cases hold with it.
- **Cost:** such a state stays for as long as its version does.
- **Test:** tests/integration/derived/test_earlier_states.py, which waits for proof that upkeep has looked. It now has `UNDROP` too.
