# 2004. A reader with column grants ended the coordinator with one `sum`

- **Found by:** the tester of summaries, a model.
- **Seen:** a broken invariant in `DefineDerived`, just after the answer.
- **Cause:** the sampler plans a query as its user sees the table. A policy's column becomes a key of the wanted
  summary, though the grants hide it.
- **Fix:** such a query wants no summary, since none with that key could serve it. Columns are looked up by
  `ColumnWithId`, which throws, in the places that read past a list's end or aborted.
- **Test:** `test_a_sampled_reader_may_lack_the_column_of_a_policy` in tests/integration/derived/test_upkeep_apart.py.
- **Cost:** none.
