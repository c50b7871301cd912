# 3257. A load that found nothing new committed its request past a restore

- **Found by** the tester of the core, a model.
- **Shown:** in a record of requests. The next load took the objects.
- **Cause:** a commit named the records that it had read only for tables that it changed. It is the rest of bug 2121.
- **Fix:** it names them all.
- **Test:** `test_a_request_that_found_nothing_new_loses_to_a_restore` in tests/integration/loads/test_only_new.py.
