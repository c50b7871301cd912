# 3251. An early failure under a savepoint made a repeat another request

- **Found by** the tester of the core, a model.
- **Shown:** a `COPY` broke off under a savepoint in only one try. The repeat got `22023`, so a client would use a new ID.
- **Cause:** only failures after a write's admission were recorded.
- **Fix:** an earlier one is recorded by the write's text, and the repeat fails alike. If only the repeat had it, nothing can be
  compared. Its commit then gets that failure's SQLSTATE, and asks for another try with the same ID.
- **Tests:** `test_a_copy_that_broke_off_under_a_savepoint_fails_in_the_repeat_too` and the next, in
  tests/integration/sessions/test_request_ids.py.
