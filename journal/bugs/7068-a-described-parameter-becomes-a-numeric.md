# 7068. A described parameter became a `numeric`

- **Found by** the tester of clients, a model.
- **Shown:** after JDBC's `getParameterMetaData`, `qty // ?` gave 3.5 for 3 in the dialect `duckdb`. In `postgres`, `day - ($1 - 1)` got `42883`.
- **Cause:** `open_number` was described only in `postgres`, and only if the text had a `/`.
- **Fix:** every parameter that takes a fraction is described so, unless it is only compared, as in `HAVING sum(n) > $1`.
- **Cost:** a driver looks that type up once, now also for `cents * $1`.
- **Still open:** [7321](7321-a-described-float-result-is-rounded.md).
- **Test:** `test_an_untyped_number_acts_as_written_even_once_it_is_described` in tests/dialect/test_open_numbers.py.
