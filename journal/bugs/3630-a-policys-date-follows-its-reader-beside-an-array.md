# 3630. Beside an array, a policy's date was its reader's

- **Found by** the tester of layouts, a model.
- **Shown:** under `USING (current_date = ANY (days))`, a reader chose her rows by `SET TimeZone`.
- **Cause:** a condition's constants are computed in its maker's zone, but those in a lambda's body were passed over. Nor did
  `current_date` count as reading the zone, so the same words in two zones passed for one condition.
- **Fix:** it is computed there too, and counts.
- **Test:** `test_todays_date_is_the_makers_also_beside_an_array` in tests/integration/access/test_policy_meaning.py.
