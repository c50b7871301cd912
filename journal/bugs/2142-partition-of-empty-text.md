# 2142. Spark cannot read a partition of empty text

- **Found by** the tester of outside formats, a model. It fails on the folder `region=/`, of which the export said
  nothing.
- **Cause:** Hive's layout has no spelling for empty text but that of NULL.
- **Fix:** only in part: the export gives a notice, with the way around. NULL's folder would change the value for Varve,
  DuckDB and pyarrow, which read this one rightly, and a refusal would stop exports that work for them.
- **No fix exists** that keeps the value. Spark demands some text after the `=`, and no escape stands for nothing. Putting
  the column into the files under NULL's folder would make Spark read NULL in silence, since there the folder wins.
- **Tried with Spark 4.1.2:** with the column in the file, NULL's folder gives NULL, no folder loses the row in silence, and a
  folder without `=` fails the read. `%`, `%00` and `%22%22` come back as other texts. So today's error is the one outcome that
  misleads no reader.
- **Tried again** with ten layouts, each with and without the column in the files. None gave empty text: a space, `''`, `%u0000`, an
  escaped byte order mark and an escaped name of NULL come back as other texts. Files without any partition folders would not be
  what `PARTITION_BY` asks for.
- **Test:** `test_an_export_tells_of_a_folder_that_spark_cannot_read` in
  tests/integration/loads/test_exports_for_others.py.
