# 3517. A name with "time" ties a condition to a time zone

- **Found by** the tester of the last fixes to access and loads, a model.
- **Shown:** a table with the policy `overtime = 2` was rebuilt with the same policy in another time zone. Its past gave
  `42501`. No release had it.
- **Cause:** since the fix of bug 3372, `NeedsOf` looks for those four letters anywhere in the text.
- **Fix:** it looks in the parsed condition for what binding folds: `AT`, a table function, the setting `timezone`, and casts
  and calls that make a time. That also finds a setting whose name is put together, which the letters missed.
- **Test:** in tests/integration/access/test_exchanged_names.py, and `test_what_binding_folds_may_depend_on_the_time_zone`.
