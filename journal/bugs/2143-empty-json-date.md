# 2143. A new table from JSON got a type that an empty date does not fit

- **Found by** the tester of outside formats, a model. `varve load` chose `DATE`, and then refused `""`.
- **Cause:** the survey passes over empty texts, which only CSV makes NULL.
- **Fix:** a key with an empty string is text.
- **Test:** `test_a_new_table_keeps_an_empty_json_string_beside_dates` in
  tests/integration/loads/test_doubtful_input.py.
