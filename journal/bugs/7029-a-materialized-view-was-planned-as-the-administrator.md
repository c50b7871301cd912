# 7029. A materialized view was planned as the administrator

- **Found by** the tester of versions, a model.
- **Shown:** a view below it chose its table by `current_user`, and the summary's `row_count` gave a salary in ten
  guesses. 0.4.0 has it too.
- **Cause:** `ContextOfUpkeep` had all rights and the administrator's name. The checks of a materialized view ran only
  when it was made.
- **Fix:** `ContextOfUpkeep` takes the text's author. A materialized view records its maker, and each planning repeats
  the checks. For a view of an earlier release, the maker is whoever got `ADMIN` on it at its creation, or else the
  administrator. Sampled queries had their user's rights already, and now have her name too.
- **Cost:** a view loses its summaries while its maker is dropped or may not read its tables. Each change of grants
  plans the views again.
- **Tests changed:** `test_a_measure_that_fails_on_a_row_tells_only_administrators` got its failing summary by this very
  bug. It now asserts that her view has none, and takes an administrator's view for the rest.
- **Test:** the two tests of materialized views in tests/integration/access/test_derived_rights.py.
