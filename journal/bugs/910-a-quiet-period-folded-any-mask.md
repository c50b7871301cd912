# 910. A quiet period was rewritten for any mask

- **Found by** the author of summaries, a model, before any release had it.
- **Shown:** four corrections of 700 rows were followed by rewrites of seven files of 1.4 million rows, and so of their summaries.
- **Cause:** a quiet period was planned as `OPTIMIZE` would plan it, and that folds every mask.
- **Fix:** quiet only decides whether a period's files are merged.
- **Its test found the opposite too:** `OPTIMIZE` left the mask of a file that periods share.
- **Test:** `ASettledFileIsRewrittenUnaskedOnlyForALargeMask`.
