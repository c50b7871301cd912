# 2154. A copy by a large dimension took a coordinator past its memory flag

- **Found by:** the tester of stress, a model.
- **Seen:** 378 to 387 MB under a flag of 256 MB, for an order from 3.9 million rows.
- **Cause:** upkeep held several forms of the mapping on no account, so nothing yielded or was refused for it. Its cache
  counted a mapping as 1 byte, and the comparison of two mappings built a hash map with an entry for each key.
- **Fix:** each job of upkeep has an account, as a statement has. A mapping is parsed on its reader's account, and
  cached by its size. The comparison sorts pairs of classes.
- **Test:** tests/integration/limits/test_bounded_upkeep.py: 250 MB in four runs, which all built the copy, against 337
  MB.
- **Cost:** a build, or a query that first reads such a mapping, can get `53200`.
