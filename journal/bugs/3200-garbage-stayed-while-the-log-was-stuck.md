# 3200. Garbage stayed while the store took no writes

- **Found by** the fixer of nodes, a model, in working on bug 2149.
- **Shown:** a file that no commit could name stayed for 120 s in a store that refused writes and took deletions.
- **Cause:** only a replica that could propose collected, and one whose slot is stuck cannot. So garbage could itself keep a
  store over its quota.
- **Fix:** a replica with a majority collects unless a better one can propose. The catalog's verdicts are final, so several may.
- **Cost:** in an outage of writes, each replica lists `data/`.
- **Test:** `test_garbage_goes_while_the_store_takes_no_write` in tests/integration/store/test_full_store.py.
