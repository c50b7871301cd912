# 342. A node without descriptors gave the code of a store's refusal

- **Found by** the developer of the store, a model, from a lead of the tester who recorded clients' requests.
- **Shown:** writes, and queries that shuffle, got `58030` for a scratch file that could not be opened.
- **Cause:** every failure about a file but a full disk had that code.
- **Fix:** `CodeOfErrno` gives `53000`, as PostgreSQL does, and so do DuckDB's errors. Such a worker is still set aside.
  A node's broken disk keeps `58030`, PostgreSQL's code for it, which the manual now says.
- **Test:** `test_a_write_blames_the_node_and_not_the_store` in tests/integration/failures/test_no_descriptors.py.
