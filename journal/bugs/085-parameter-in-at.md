# 85. With a parameter in `AT`, past values were cast to today's types

- **Found by** the tester of writes, a model.
- **Shown:** 9007199254740993 came as a `DOUBLE`, and `code = '7'` found `007`.
- **Cause:** types were inferred with the present in place of the version, and then imposed on results and parameters.
- **Fix:** the parameters in `AT` and `table_changes` are read first, and the types are inferred again with their
  values.
- **Test:** `test_a_parameter_names_a_version_as_a_constant_does` in tests/integration/sessions/test_sent_values.py.
- **Cost:** such a statement is bound once more at each run. Describe has no values, so a described statement now gets
  `0A000` for a version whose columns differ from today's, also if they are only narrower.
