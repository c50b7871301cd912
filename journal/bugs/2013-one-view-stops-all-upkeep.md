# 2013. One materialized view stopped all upkeep, and failed every `OPTIMIZE`

- **Found by:** the tester of stress, a model.
- **Seen:** after a view got `54001`, no summary of any table was built.
- **Cause:** all views were planned in one attempt, which took every code of class 5x for a passing fault. Transitions
  and a table's sets were handled in one attempt too.
- **Fix:** `ViewNeeds` keeps each view's needs and failures by themselves, and `OPTIMIZE` plans only the views that read
  its table. Each transition and each set has its own attempt.
- **Besides:** a coordinator plans a table's views again before it releases a summary, which another one's `OPTIMIZE` may
  have claimed for a new view. That race was found by reading.
- **Test:** `test_a_view_past_a_limit_fails_only_its_readers` in tests/integration/derived/test_upkeep_apart.py.
- **Cost:** while a view has not been planned since a start, no declared summary is released.
