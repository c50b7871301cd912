# 7422. The expiry of two of her own protected rebuilds closed a tag to a user

- **Found by** the tester of the fixes of rights, a model.
- **Shown:** she got `42501` at the tag after a restore. No release has it.
- **Cause:** the fix of 7036 let a table stand for an earlier one as soon as two had equal policies, and such a table
  binds even its own `ADMIN`.
- **Fix:** that happens only once the family has no room for the earlier one, which 0.5.0 answered by closing its past.
- **Not covered:** more than eight of her own protected tables that have expired still close the tag to her, as in 0.5.0.
- **Tests changed:** the unit test of 7036 expects eight remembered tables, not one.
- **Test:** `test_the_expiry_of_her_own_rebuilds_leaves_a_tag_open` in tests/integration/access/test_rights_on_tags.py.
