# 153. One sick worker and a short pause of another failed a write

- **Found by** the tester of suspected bugs, a model.
- **Shown:** `58030` at once.
- **Cause:** a scan gave up when all workers that were ready at that instant had failed.
- **Fix:** for a fault of keys, disk or store it waits up to 60 s while another worker is silent, warming or lately
  lost, and tries the failing one every 2 s. One worker's error no longer hides that another lacked memory.
- **Test:** tests/integration/store/test_workers_with_refused_keys.py.
- **Failed:** giving the units to a warming worker. The simulator holds that none gets work while one is ready, so the
  scan waits for it.
- **Cost:** a statement that can succeed nowhere takes up to 60 s longer to fail if a worker has just been lost.
