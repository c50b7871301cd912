# 3962. A policy misses the past of a staging name

- **Found by** the fixer of bug 3516, a model, who noted it as a limit of the rule. It was repeated by the auditor of open bugs, a model.
- **Shown:** `staging` was published as `sales`, and created again in that transaction. `sales` was rebuilt through another name, and protected.
  `sales AT (...)` then got `42501`, but `staging AT (...)` gave all of the same rows. So it did if `sales` was created anew, protected
  and renamed. Without the new `staging`, both get `42501`. 0.3.0 gives the rows under both names, against its promise that today's
  policies govern the past.
- **Cause:** with other names, this history is an ordinary rebuild, whose past must stay open ([3516](3516-the-next-staged-table-closes-a-past.md)).
- **Fix:** none. [Bug 3700](3700-a-kept-backup-opens-earlier-ones.md) has the stricter rules that were tried.
- **Test:** `test_a_policy_closes_the_past_of_a_staging_name_that_is_in_use_again` in tests/integration/access/test_spare_names.py,
  expected to fail. The random histories excuse it by `looks_published` in tests/support/rebuild_model.py.
