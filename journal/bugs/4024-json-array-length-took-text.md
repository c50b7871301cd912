# 4024. `jsonb_array_length` took text, and gave 0 for what is no array

- **Found by** the tester of clients, a model.
- **Shown:** its parameter was described as `text`, so postgres.js sent `[7]` as `7`, and got 0.
- **Cause:** it was DuckDB's function.
- **Fix:** in `postgres`, it and `json_array_length` describe their parameter as JSON, and get `22023` for what is no array.
  With a path or a column of text, which only DuckDB takes, they are as before.
- **Test:** `test_the_length_of_a_json_array_takes_only_an_array` in tests/differential/test_sent_by_drivers.py.
