# 7052. Each tag, grant or user's default kept a copy of all others

- **Found by** the tester of scale, a model.
- **Shown:** 2,500 tags took a coordinator of 512 MB to 840 MB, and it refused small queries. Defaults of 2,000 users, grants to one role, and
  5,119 rebuilds of a table with a `GRANT` did the same, also after a restart.
- **Cause:** the registry of pins kept the users and tags of its last 4,096 slots, in case a statement's read had been confirmed at one of them. A
  change copies all tags, all defaults or the grantee's record, and each round of collection copies the tags.
- **Fix:** those views are gone. A coordinator applies only confirmed slots, so a snapshot may always read the last one, as it already did after
  each hold. A copy now lives only while a snapshot reads it. A pin can no longer come too late, so its retries are gone too.
- **Not chosen:** persistent maps for tags, defaults and grants would keep the views, and each new structure would have to remember the rule.
- **Cost:** none. A change still takes time for its copy, and each open transaction keeps the copy that it began with.
- **Test:** `test_a_small_change_keeps_no_copy_of_all_others` in tests/integration/limits/test_large_catalogs.py. On 0.5.0, 500 changes took 320 to 550 MB.
