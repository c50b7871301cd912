# 7240: A published shift hid a conflict from the next clone

- **Found by** the developer of the fix of [7080](7080-publish-misses-a-shifted-row.md), a model, by reading.
- **How it showed.** One clone shifted a column and was published. A second clone had deleted one of the shifted rows, and was published
  without `40001`. A `DELETE` that raced the first publication was missed in the same way.
- **Cause.** The publication changed only the two ends of the shift in the table, since the rows between cancelled out.
- **Fix.** If the clone's commits have removed more rows than its balance does, the changed rows are taken and written back too.
- **Cost.** Such a publication reads the clone's changes twice more, and `sys.history` counts those rows.
- **Tests.** `test_nor_does_one_that_another_clone_s_publication_has_shifted` and `test_a_conflict_counts_that_is_committed_while_it_runs`
  in test_publish.py.
