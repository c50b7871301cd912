# 264. Text and CSV exports dropped nanoseconds

- **Found by** the reviewer of the tests and the manual's caveats, a model.
- **Shown:** a `TIMESTAMP_NS` or `TIME_NS` came back from `COPY TO` and `COPY FROM` cut to microseconds, without a word.
  A test of that round trip left both types out.
- **Cause:** `COPY` encoded its cells as a query's result, in PostgreSQL's types.
- **Fix:** its text has a format of its own, which keeps all digits, also in arrays.
- **Not changed:** binary `COPY` and results still arrive as `timestamp` and `time`. Their binary form holds no more, and
  drivers parse their text.
- **Test:** `test_text_keeps_nanoseconds` in tests/integration/loads/test_export.py, and `test_what_varve_writes` in
  test_load_every_type.py, which now has every type.
- **Cost:** such an export no longer loads into a `TIMESTAMP` column here, which would round it.
