# 2126. A bare `numeric` came back from a Parquet export with twenty places

- **Found by** the reviewer of the tests, a model. The text of `100` was then `100.00000000000000000000`. Through CSV,
  `2.50` became `2.5`.
- **Cause:** an export had only the numbers, and a load took the scale of their type for their places.
- **Fix:** an export's query also gives the places. Text formats have them as zeros. A Parquet footer
  has runs of rows with their least places, so other programs see no further column. Without those, a `DECIMAL(38,20)`
  has the places that it needs.
- **Cost:** a few bytes of footer wherever the habit of zeros changes. After a million runs in one file, places are
  noted as unknown.
- **Test:** `test_a_bare_numeric_loads_back_with_its_zeros` in tests/integration/loads/test_exports_for_others.py.
