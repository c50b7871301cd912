# A Parquet load stored values that their type cannot hold

- **Found by** the tester of connectors, a model, as a lead.
- **Shown:** invalid files put the time `277:46:40` into a `time` column, and 123456 into a `numeric(5,0)`.
- **Cause:** Parquet stores both in wider integers. DuckDB's reader does not look, and a column of the table's own type skipped the load's cast.
- **Fix:** times and decimals always pass `TryCastExactly`, which tests their range at any depth. So the row is named, or set aside.
- **Not changed:** the reader wraps a time in UTC around the day, since writers that subtract a zone's offset leave such times. The manual says so.
- **Cost:** none that shows. A load of 10 million rows with three decimals took 2.24, 1.51 and 1.36 core-seconds, and 2.27, 1.46 and 1.45 on 0.5.0, in turns.
- **Test:** `test_no_value_is_stored_that_its_type_cannot_hold` in tests/integration/loads/test_odd_names_and_values.py.
