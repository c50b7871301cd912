# An Iceberg load swapped the columns of an adopted export

- **Found by** the tester of connectors, a model.
- **Shown:** PyIceberg adopted a plain export and read it by name. Varve then loaded each cost as the price.
- **Cause:** a plain export numbered its columns as field IDs, but not its nested parts. PyIceberg goes by IDs only if a file has them all, and Varve did if it had any.
- **Fix:** a plain export has no IDs. A file with only some gets `22P04` unless the name mapping gives the same ones.
- **Not changed:** a file with all its IDs has one reading by the format, and PyIceberg agrees. So a flat export of 0.5.0 that was adopted under other IDs is still read by
  those. The same holds for a table's own files, whose IDs Varve needs.
- **Cost:** one pass over a footer's schema.
- **Test:** `test_an_export_keeps_its_columns` and `test_some_ids_must_agree_with_the_name_mapping` in tests/iceberg/test_adopted_files.py.
