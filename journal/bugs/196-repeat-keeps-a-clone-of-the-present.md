# 196. The temporary clone that a repeat kept had the present's rows

- **Found by** the tester of the fixes to writes and the past, a model.
- **Shown:** After the repeat's `COMMIT`, its backup of a table lacked the rows that the request had deleted.
- **Cause:** The clone named no version, and was staged again on the present.
- **Fix:** It names the version that the repeat read. The fix was under way when this was reported.
- **Test:** In tests/integration/sessions/test_request_ids.py.
