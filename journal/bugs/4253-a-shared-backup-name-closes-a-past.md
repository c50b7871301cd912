# 4253. A shared backup name closes a past (open)

- **Found by** the tester of restores and pasts, a model. The fix of [3962](3962-a-policy-misses-a-staging-names-past.md) caused it, and 0.3.0 does not have it.
- **Shown:** an open `sales` and a protected `pay` were each swapped out through `old`, and dropped. After any `CREATE TABLE old` and its drop,
  `sales AT (...)` gets `42501`, also after another rebuild. Point 3 of the manual's rule describes that, but `READ` promises any retained version.
- **Cause,** by reading: `WasPublishedAs` holds after any later creation under the name, so all its earlier holders count.
- **Fix:** it is part of [the patch](../policies-at-a-drop.patch) for 4101, which is not applied.
- **Test:** `test_a_table_that_is_created_under_a_shared_spare_name_leaves_the_past_open` in
  tests/integration/access/test_spare_names.py, whose second case is expected to fail.
