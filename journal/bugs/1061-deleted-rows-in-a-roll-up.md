# 1061. A repeated query over a sorted copy counted deleted rows

- **Found by** the independent check's short run: one of 614 answers had 93 rows in a group of 76. No release had it.
- **Shown:** repeat an aggregate that a sorted copy serves until its partials are rolled up, then delete rows. With a mask, they
  were still counted. After a rewrite, the file's other rows were counted twice too.
- **Cause:** a roll-up listed its files by ID and birth version. A copy's entry keeps both when one of its sources is masked or
  replaced. The partials of single files already had the entry's whole name as their key.
- **Fix:** a roll-up lists the hashes of those same keys. The identity of a shuffle that a restart salvages had only IDs too, and
  now has the whole names, though no failure was shown there.
- **Why it was rare:** a roll-up needs a repeated text and eight batches, and then a change under the same part.
- **Test:** tests/integration/derived/test_derived_reuse.py.
