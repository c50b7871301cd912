# 2016. A damaged derived file and a lost worker together could give `40000`

- **Found by:** reading what [1023](1023-damaged-copy-after-a-long-result.md) had left. Nobody has brought it about.
- **Cause:** rows left once the scans of derived files had ended. But a scan whose rows were shuffled runs again if its
  worker is lost, and the statement could then not start again without a file that was damaged meanwhile.
- **Fix:** such a scan counts as unfinished while any fragment runs. So no row leaves while a derived file may yet be
  read.
- **Test:** `test_no_row_leaves_while_a_lost_worker_would_have_a_copy_read_again` in
  tests/integration/derived/test_copies.py checks that rule, not the double fault.
- **Cost:** a result of over 16 MB that streams from a shuffle reads the table, after the wasted work on the derived
  files. That was not measured. A lost worker alone can still give such a query `40000`, as the manual says.
