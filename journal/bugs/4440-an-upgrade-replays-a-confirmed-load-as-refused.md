# 4440. An upgrade from a build after 0.3.0 replays a confirmed load as refused

- **Found by** the tester of the operator's tools, a model.
- **Shown:** commit 99808c88 ran `MARK_LOADED`, a `RESTORE` to before it, `ONLY_NEW`, and further writes. After the upgrade the load was gone.
  So were four later commits, since the versions had shifted: 13 before, and 8 after. Stores of releases were not affected.
- **Cause:** the fixes of bugs 3884 and 3900 changed `Doubts`, which each replay asks again, for writes of rules 4 too.
- **Fix:** `Doubts::OfRules4` judges those as that commit did, and their restores leave `named` as it did.
- **Not chosen:** skipping the check for them. A load that lost a race and was refused would then be replayed as committed.
- **Limit:** earlier builds that logged rules 4 had yet other doubts. They were not tried. See also bug 4500.
- **Test:** `ALoadAfterARestoreReplaysAsRules4JudgedIt` in tests/unit/catalog/object_record_test.cpp. The tester's script passes, and
  so did three seeds of its random upgrades from that commit.
