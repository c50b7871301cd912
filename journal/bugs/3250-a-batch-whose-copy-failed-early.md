# 3250. A batch whose `COPY` failed early was stored twice

- **Found by** the tester of the core, a model.
- **Shown:** outside `BEGIN`, the write after a request's was a `COPY` that failed in one try while it fetched. The repeat stored
  the rest of the batch again.
- **Cause:** a batch was named by the first write that was admitted, so that try named it by the next one.
- **Fix:** the second one of bug 2030: any common write shows the batch. A write counts as soon as it is sent, except one whose
  rows have yet to come from the client.
- **Test:** `test_a_batch_is_known_though_a_copy_broke_off_in_one_try` in tests/integration/sessions/test_request_ids.py.
