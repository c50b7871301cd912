# An array column ignored its texts' length

- **Found by** the tester of the dialect, a model.
- **Shown:** a `varchar(3)[]` column took `abcdefg`.
- **Cause:** only a column's outermost type had a length.
- **Fix:** a column of arrays has its elements' length, and the function that fits a text fits each element. A
  `char(n)[]` column is refused.
- **Test:** tests/dialect/cases/inferred_types.sql and tests/dialect/test_text_lengths.py.
- **Cost:** columns that exist have no length, as before. In a load, a long element fails the load even with
  `REJECTS_TABLE`.
