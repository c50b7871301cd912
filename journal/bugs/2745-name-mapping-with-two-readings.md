# 2745. An Iceberg load took a dropped column's values

- **Found by** the tester of loads and clients, a model.
- **Shown:** PyIceberg adopted a file, dropped `amount`, and gave its name to `amount_eur`. The load had the old amounts.
- **Cause:** the name mapping gave both of the file's columns one ID, and the first was taken. A name with two IDs also got
  the first.
- **Fix:** both are refused. The format does not say which is meant, and that depends on when the file was adopted.
- **Test:** `test_a_name_mapping_with_two_readings_is_refused` in tests/iceberg/test_iceberg_format.py.
