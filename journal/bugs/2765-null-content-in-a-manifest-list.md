# 2765. A manifest list with a null `content` was refused

- **Found by** an earlier tester, a model, as a lead. The test then showed it.
- **Shown:** the load got `22P04`.
- **Cause:** only an absent field had a default.
- **Fix:** a null one has the same. A delete file in such a manifest is still refused.
- **Test:** `test_a_manifest_list_may_leave_the_second_format_s_fields_null` in tests/iceberg/test_iceberg_format.py.
