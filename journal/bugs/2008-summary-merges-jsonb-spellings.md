# 2008. A summary merged `jsonb` values that differ as text

- **Found by:** the tester of summaries, a model.
- **Seen:** `details ->> 'version'` gave `1.1` the rows of `1.10` too.
- **Cause:** `EqualsByBytes` listed the types for which it is false, and `jsonb` is stored as text. Cells are grouped by
  its own, coarser equality.
- **Fix:** `EqualsByBytes` lists the types for which it is true, so no query reads a `jsonb` key. A stored summary with
  such a key still has right cells for its other keys. One that looks up such a column has not: a refresh goes by the
  classes of the texts, and could drop half a merged cell. It gets no digest now, and so is never read.
- **Test:** `test_equal_documents_keep_their_spellings` and `test_a_summary_is_not_read_once_it_looks_up_documents` in
  tests/integration/derived/test_proofs.py.
- **Cost:** `CREATE SUMMARY` refuses a `jsonb` key, as it does a float. One that was declared with a looked-up `jsonb`
  must be declared again.
