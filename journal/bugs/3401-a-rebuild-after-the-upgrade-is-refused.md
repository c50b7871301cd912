# 3401. A rebuild in the old order is refused after the upgrade

- **Found by** the tester of the fixes to loads and repeats, a model.
- **Shown:** a job replaces a table and loads it in two transactions. If 0.3.0 ever ran it, the second load gets `55000`,
  also in the rounds after the remedy was used.
- **Cause:** the entries of 0.3.0 lack `is_first_load`, and since the fix of bug 2952 every earlier table is asked.
- **Fix:** none has been tried.
- **Test:** none, since no stored sample of 0.3.0 was made with two such loads.
