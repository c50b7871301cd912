# A binary `COPY` refused an array of the type that the catalog names

- **Found by** tests/integration/loads/test_load_every_type.py, after the fix of bug 2381.
- **Shown:** the catalog now lists a `varchar[]` column as that, so PostgreSQL's copy of the table sent elements of type 1043.
  The load got `22P03`.
- **Cause:** `SplitBinaryArray` took only `text`, the type that such elements arrive as.
- **Fix:** it takes `varchar` and `bpchar` for `text`, since their bytes are alike.
- **Test:** `test_what_postgresql_writes` there.
