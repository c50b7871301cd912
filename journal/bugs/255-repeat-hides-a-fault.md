# 255. A repeat hid a fault of its write

- **Found by** the tester who recorded clients' requests, a model.
- **Shown:** during an outage of the store, a write in a repeat succeeded with 0 rows, and later queries read the present.
- **Cause:** every error of a write that is acted out was taken for a consequence of the first commit.
- **Fix:** those of the classes 08, 40, 53, 57, 58 and XX are passed on. If the client recovers and then sends other
  writes, its `COMMIT` gets `40001`, not `22023`.
- **Cost:** such a repeat must be repeated.
- **Test:** `test_a_repeat_hides_no_fault_of_its_write` in tests/integration/sessions/test_request_ids.py.
