# 7376: `ONLY_NEW` loads a table's own export (open)

- **Found by** the developers, who had accepted it, and by the tester of repairs, a model, who doubted their reason.
- **How it showed.** A table is exported into the folder that its job loads. The next `ONLY_NEW` doubles its rows, where the manual says that it
  stops rather than do so.
- **Cause.** The catalog records loaded objects, and no exported ones.
- **Tried.** No fix. An export could record its objects for the table, or name the table in its files.
- **Test.** The second in tests/integration/loads/test_unrecognised_repeats.py is expected to fail.
