# A protected successor is lost from sight

- **Found by** the tester of the fixes to access, a model.
- **Shown:** a bound user reads all rows of the versions before a rebuild by renames, if the successor got its policy
  later and has then been renamed. She replaces a namesake of her own, or it is rebuilt under its new name. 0.3.0 leaks
  without either.
- **Cause:** `Tables::SuccessorsOf` takes the name's newest holder, across a break, and is not transitive.
- **First try:** the walk over names went forward, and ended where a new table was made under the free name. That mended
  only the first half.
- **Fix:** the walk is gone. Each commit writes to `Successions` which table or view took which place, and links their
  columns. `Successors` follows that record. The collector lets it lead past tables that have expired, and keeps the last
  one's policies and grants as long as an earlier version needs them. A checkpoint of 0.3.0 gets its record once, when loaded.
- **Of the same kind,** each repeated first: a view's past stayed open after a swap and a `REVOKE`; a closed past opened once its
  successor was collected; and a reader who had the free name for a moment kept the true successor from counting.
- **Rejected:** counting every table that ever had the place. One rebuild without a grant would close all earlier pasts for good,
  since a dropped table takes no grants.
- **The models:** the first try had ended a place at a new table in both random models, which docs/security.md does say. But
  they copied the walk, so neither followed a successor through a rename, and that of policies excused any `42501` beside a
  protected or expired successor. They now share tests/support/place_model.py, excuse no refusal, and have seeds with rebuilds
  by renames. The earlier seeds keep their histories.
- **Cost:** a checkpoint has the names of each dropped table's columns once more, or two origins for each after a swap.
- **Test:** in tests/integration/access/test_rebuilds_and_drops.py, tests/stored_formats/test_stored_policies.py and
  tests/unit/catalog/lineage_test.cpp, and both models.
- **Checked** by a model that did not write it, by reading. Both models are at least as strict as before. They share the program's
  rule of places, so they cannot show a flaw in that rule.
