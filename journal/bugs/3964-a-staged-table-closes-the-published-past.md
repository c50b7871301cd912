# 3964. A staged table closes the published table's past

- **Found by** the fixer of bug 3516, a model, who noted it as a limit of the rule. It was repeated by the auditor of open bugs, a model.
- **Shown:** each rebuild granted `staging`, published it, and created the next. The reader got `42501` for the past of `sales`, which she
  reads if the grant comes after the rename. She also got it once a stranger with row security had the staging name. 0.3.0 answers
  both, and `READ` promises any retained version.
- **Cause:** the rule cannot tell a published name from a spare one, and closes in doubt ([3516](3516-the-next-staged-table-closes-a-past.md)).
- **Fix,** for grants: if the next table was created under the staging name, and today's `sales` came from there too, that name counts
  only by policies. The reader needs her grant on the old table and on today's.
- **Cost:** with other names, whoever may still read today's backup `old`, and has kept her grants on earlier ones, reads those under
  `old AT (...)` after a revocation on `sales`, as in 0.3.0. `sales AT (...)` is closed, and so is the history of bug 3817.
- **Left,** for policies, since these differ only in their names:

  | Should leave `sales AT` open | Must close `old AT` |
  |---|---|
  | Twice: `CREATE new`, then `DROP sales; new TO sales` | Twice: `CREATE sales`, then `DROP old; sales TO old` |
  | `CREATE new`, protected | `CREATE sales`, protected |

  The refusal is the lesser harm. It can outlast the stranger where tables exchange names through a shared one, or where `sales TO old`,
  `CREATE sales` and `DROP old` each commit alone.
- **Measured** without the model's excuse for exchanges, in 45 histories of each kind: of the reads that were due, none of 1,215 was refused
  where tables had their own spare names, 32 of 1,401 where they shared them, and 19 of 1,308 in a mix. The fixes did not change that.
- **Beyond CI's seeds,** the models find refusals that they do not excuse, with and without these fixes: seeds 31 and 43 of 100 in
  test_random_rebuilds.py, and seed 5 of 20 in test_random_policies.py. The last was [bug 4460](4460-an-heir-that-returns-gets-namesakes.md).
  The others are this bug, by point 5 of the manual's rule, and still fail. In both, a table exchanged names with a staged one and came back:
  - In 31 it thus had the staging name after the version that is read, so the next staged table, which has no grant, counts. If the two names
    are swapped, that is a newly created `sales` without the grant, which must close its backups.
  - In 43 the other table was protected while it had the name `sales`, and then dropped. It counts once the first is dropped too. If it had
    been the one to keep, its policy must close the first one's past. Only its drop before that version speaks against it, and that proves
    nothing about the rows. No fix was built for either.
- **Rejected:** telling a stranger by its columns. That would pass the test, but strangers share columns such as `id`, and a rebuild may rename all.
- **Tests:** `test_the_next_staged_table_needs_no_grant_though_earlier_ones_had_it` in tests/integration/access/test_spare_names.py, and the
  next, which is expected to fail. So are `test_an_exchange_of_names_that_was_taken_back_leaves_the_past_open`, for those seeds, and the last
  cases of `test_dropped_backups_close_with_the_rebuilt_table`, for the cost. A plain `REVOKE` on `sales` does reach the dropped backups.
- **Checked** by the auditor of open bugs, a model, by reading: point 5 of the manual's rule now closes less, by the cost above. No released promise is
  weaker, since that reader still has her grant on the table that she reads. The README lists it all the same.
- **Status:** The leak is fixed by [families of names](../families-of-names.md), and the refusals are now their documented rule.
