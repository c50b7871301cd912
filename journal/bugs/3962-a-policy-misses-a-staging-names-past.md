# 3962. A policy misses the past of a staging name

- **Found by** the fixer of bug 3516, a model, who noted it as a limit of the rule. It was repeated by the auditor of open bugs, a model.
- **Shown:** `staging` was published as `sales`, and created again in that transaction. `sales` was rebuilt through another name, and protected.
  `sales AT (...)` then got `42501`, but `staging AT (...)` gave all of the same rows. So it did if `sales` was created anew, protected
  and renamed. Without the new `staging`, both get `42501`. 0.3.0 gives the rows under both names, against its promise that today's
  policies govern the past.
- **Cause:** with other names, this history is an ordinary rebuild, whose past must stay open ([3516](3516-the-next-staged-table-closes-a-past.md)).
- **Fix,** of both histories: a name that passes straight from a dropped table to another is no longer taken for one under which backups
  are discarded, so its present holder's policies count. Nor is a later name under which a table has since been created: all its holders count.
- **Undone:** counting the present holder of every other name. That was less code, but closed the past in the stored sample `stranger` of 0.3.0,
  which is `sales TO old; new TO sales | DROP old | items TO old`. With other names that one leaks:
  `staging TO sales; next TO staging | DROP sales | new TO sales`.
- **Cost:** a protected stranger closes a table's past while it is kept under that one's spare name, if it got there in the commit that dropped
  the backup, and for good if it was created there (bug 3964).
- **Left:** that history, and those in which the protected table has lost the published name again. These differ only in their names, and
  each row commits:

  | Must close `staging AT` | Must leave `sales AT` open |
  |---|---|
  | `staging TO sales; CREATE staging` | `sales TO old; CREATE sales` |
  | `DROP sales; new TO sales`, which is protected | `DROP old; items TO old`, which is protected |
  | `DROP sales` | `DROP old` |

  So do these:

  | Must close `old AT` | Must leave `sales AT` open |
  |---|---|
  | `sales TO old`, then `CREATE sales` | `new TO sales`, then `CREATE new` |
  | `DROP old; sales TO old`, then `CREATE sales`, protected | `DROP sales; new TO sales`, then `CREATE new`, protected |
  | `sales TO moved` | `new TO items` |

  The right ones are two tables that share a spare or staging name, which is common, so they stay open.
- **Considered,** not built: one rule by which everything that names tie together counts. It closes the right columns for good. Noting the
  name under which a policy was made would not help where tables are protected before they are published.
- **Test:** `test_a_policy_closes_the_past_of_a_staging_name_that_is_in_use_again` in tests/integration/access/test_spare_names.py. Its last
  case is expected to fail. `looks_published` in tests/support/rebuild_model.py now excuses a read only if a commit left the published name free.
- **Status:** Fixed by [families of names](../families-of-names.md).
