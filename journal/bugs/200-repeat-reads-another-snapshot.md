# 200. A repeat did not read its first try's snapshot

- **Found by** the tester of the fixes to writes and the past, a model.
- **Shown:** a request that stores a count got `22023` when repeated, since a load had landed during the first try.
- **Cause:** a repeat read the version before the first commit. The request's record lacked the version that it began
  with.
- **Fix:** the record has the distance between the two, which is mostly 0 and then takes no space. Earlier releases'
  records keep the old meaning.
- **Test:** `test_a_repeat_reads_what_its_first_try_read` in tests/integration/sessions/test_request_ids.py.
