# 80. `REVOKE` by a table's administrator left the replaced past open

- **Found by** the tester of reuse and rights, a model.
- **Shown:** the reader still got the rows, while `sys.grants` listed nothing.
- **Cause:** a replaced table kept a copy of its grants. `REVOKE` looked for such tables by name in `sys.history`, as
  far as the revoker could read that.
- **Fix:** the catalog notes each table's heir, and grants move to it with their dates, so there is no copy to forget.
  `ADMIN` on the heir covers the tables before it. For tables that an earlier release replaced, the heir is guessed from
  the names' bindings. A guess only closes: both tables must be granted, and it never decides a commit.
- **Test:** `test_a_tables_administrator_reads_and_closes_the_past_of_those_before_it` in
  tests/integration/access/test_past_rights.py; tests/stored_formats/test_stored_pasts.py.
- **Cost:** two fields in checkpoints. A dropped last heir counts among the 100,000 tables as long as a table before it
  is kept.
