# 7407. The manual did not say that an upgrade keeps the query history for at least 30 days

- **Found by** the tester of clients, a model.
- **Shown:** what release 0.5.0 had stored outlived a shorter `--query-history`, although the manual allowed two hours more.
- **Cause:** a listing does not tell under which flag a segment was saved. Such a segment gets at least 30 days on
  purpose, so that one mistyped flag [cannot delete it](../query-history-index.md#when-a-segment-expires).
- **Not changed.** The manual and the upgrade's notes now say so, and that a `DELETE` removes those statements sooner.
- **Test:** `AShortFlagExpiresNeitherTheFirstSegmentNorAListedOne` in tests/unit/coordinator/query_archive_test.cpp shows
  the rule.
