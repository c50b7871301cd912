# 680. Other rows under a used ID were called committed

- **Found by** a reader of the rule for repeats, a model. No release had it.
- **Shown:** a job that began with `CREATE TEMP TABLE s (n INT)` got `25V01` there, whatever rows it had. So did a write
  that could not be described, whatever its parameters.
- **Cause:** the repeat was stopped before its rows had been sent.
- **Fix:** no write gets `25V01`. One to a temporary table is skipped like any other, and the commit is refused. A
  write is described with the types that its first try was told, and otherwise gets `22023` if its tables are missing.
- **Limit:** a query still stops a repeat halfway, as does the description of one whose table is missing, which
  asyncpg's `copy_records_to_table` asks for. The error now says that later writes were not compared.
- **Test:** tests/clients/test_repeats.py, and `test_a_described_write_is_compared_though_its_table_has_changed`.
