# 83. A grant of 0.1.0 opened columns that were dropped before it

- **Found by** the tester of known issues, a model.
- **Shown:** a dropped salary, after an upgrade.
- **Cause:** checkpoints of 0.1.0 have no dates of grants, and none was taken for the oldest.
- **Fix:** loading gives such a grant the latest date that it may have: that of the last `GRANT` in the history before
  the first dated grant (src/catalog/state/earlier_releases.cpp). New grants always have one.
- **Test:** tests/stored_formats/test_stored_pasts.py, on databases that both releases stored.
- **Cost:** an old grant may now lack a past column that was dropped after it, but before the last `GRANT` of 0.1.0.
  `ADMIN` still reads that.
- **Checked** with 16 random histories of 120 steps, made by 6ad3da6 and then opened by this build, half of them from a
  checkpoint. No closed column was shown. Two of about 2,300 reads lost an open column that the release had shown:
  6ad3da6 also left undated the grants that a replacement passed on.
