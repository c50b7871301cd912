# 4253. A shared backup name closes a past

- **Found by** the tester of restores and pasts, a model. The fix of [3962](3962-a-policy-misses-a-staging-names-past.md) caused it, and 0.3.0 does not have it.
- **Shown:** an open `sales` and a protected `pay` were each swapped out through `old`, and dropped. After any `CREATE TABLE old` and its drop,
  `sales AT (...)` gets `42501`, also after another rebuild. Point 3 of the manual's rule describes that, but `READ` promises any retained version.
- **Cause:** `WasPublishedAs` holds after any later creation under the name, so all its earlier holders count.
- **Fix:** `SinceLastVacancy` skips the holders that were all dropped, and had left the name free, before the first creation. While the name
  was free they did not count either, so no row opens that was closed throughout. It changes only reads, not what a commit does.
- **Cost:** a later `CREATE TABLE sales` no longer ends the leak that is left of bug 3962.
- **Test:** `test_a_table_that_is_created_under_a_shared_spare_name_leaves_the_past_open` in tests/integration/access/test_spare_names.py.
