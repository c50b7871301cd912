# 2122. A restored version lacked objects that were forgotten later

- **Found by** the tester who checked a record of requests, a model. After a restore or a clone, such an object was
  loaded a second time.
- **Cause:** `FORGET_DELETED` erased its entries from every version, to make room at once.
- **Fix:** it adds a dated entry. Collection erases that and the earlier ones once no kept version needs them. The room
  is counted as free at once, so a feed at the limit does not wait for retention.
- **Cost:** 64 bytes of the catalog for each forgotten object, for the length of retention.
- **Test:** `test_a_past_version_keeps_what_was_forgotten_later` in tests/integration/loads/test_only_new.py.
