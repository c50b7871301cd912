# 286. `INSERT ... SELECT $1` took its parameter for text

- **Found by** the tester of clients, a model.
- **Shown:** bytes for a `BLOB` were refused, or had their `\x41` read as an escape.
- **Cause:** only `VALUES` gave a parameter its column's type.
- **Fix:** a parameter that is a whole column of the query gets it too (written-values-type-their-columns.patch). After
  a `*` its place is not known yet, and it needs a cast.
- **Test:** `test_a_selected_parameter_takes_the_type_of_its_column` in tests/integration/sessions/test_sent_values.py.
