# 154. Several sick workers failed a one-file write for good

- **Found by** the tester of suspected bugs, a model.
- **Shown:** `58030` 50 times in a row, with three workers well.
- **Cause:** a scan stops after five workers, and one that failed taught nothing.
- **Fix:** a worker that failed for its keys or disk is a suspect for ten minutes, whatever it reads from its cache.
  Suspects do not count against the five, so each repeat gets further.
- **Test:** `test_a_repeated_write_gets_past_many_sick_workers` in tests/integration/store/test_workers_with_refused_keys.py.
- **Rejected:** setting them aside. One unreadable file would then take healthy workers from other queries.
