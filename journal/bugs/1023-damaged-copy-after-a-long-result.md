# 1023. A damaged derived file failed a query that had sent 16 MB

- **Cause:** rows are held back so that the query can start again, but only up to 16 MB. It then went on regardless.
- **Fix:** if a fragment that may read derived files is unfinished by then, the query starts again without them. A long
  result whose scans have ended, as after a sort, keeps them. Tested in tests/integration/derived/test_copies.py.
- **Cost:** a query that streams over 16 MB now reads the table, after 16 MB of wasted work. That was not measured.
  Holding the rows on disk would keep the copy, and was not tried.
- **Left:** `40000` remains if a worker is lost after rows have left, and its shuffled rows come from a file that has
  been damaged since it was read. No test brings that about.
