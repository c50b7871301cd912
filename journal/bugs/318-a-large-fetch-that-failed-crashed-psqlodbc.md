# 318. A `FETCH` of over 4 MB that failed still crashed psqlODBC

- **Found by** a developer of clients, a model, from a lead. It is the rest of bug 271.
- **Shown:** with `UseDeclareFetch=1;Fetch=100000` and rows of 100 bytes, a bad cast in row 290,000 ended the application
  with a segmentation fault.
- **Cause:** only 4 MB of the answer waited. Past that, rows went out before the error.
- **Fix:** the rest waits on the coordinator's disk, with checksums.
- **Cost:** a large `FETCH` is written and read once more, and its first row comes only when its last is computed, as in
  PostgreSQL. Past 8 GB or a quarter of the free disk it streams as before, since a refusal would fail what works.
- **Test:** `odbc` in tests/clients/analysis_checks.py.
