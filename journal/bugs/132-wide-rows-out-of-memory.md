# 132. A plain load of 1 KB rows ran out of memory

- **Found by** the tester of files, a model, and the tester of stress, a model.
- **Shown:** `53200` for 100 MB of CSV on idle nodes of up to 4 GB.
- **Cause:** five things ignored the width of rows or the share. A row group was submitted before the bound was asked,
  and was 32 MiB whatever the share. It could pass 32 MiB, so its page buffer doubled. The CSV reader took 32 MB a
  buffer. DuckDB counted 16 bytes for each string that it read ahead. Parquet was read 2,048 rows at a time.
- **Fix:** `RowGroupLine`, which exports now share, waits for room first, ends a group before it overflows, holds a
  group to a twentieth of the share, and divides wide chunks; the sorter divides them too. Two patches mend the count
  and Parquet's chunks.
- **What failed:** with groups of a tenth, a worker of 256 MB could load a table but not scan it, since a reader holds a
  page twice. Pages of 3 MB made it worse: DuckDB's writer gives each page a buffer for the whole column.
- **Cost:** coordinators under 1.7 GB write smaller row groups for rows of over about 150 bytes.
- **Test:** tests/integration/loads/test_load_memory.py, on nodes of 256 MB.
