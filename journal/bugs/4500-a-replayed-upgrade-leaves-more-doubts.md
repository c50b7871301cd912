# 4500. A replayed upgrade leaves more doubts, and so refuses a confirmed load

- **Found by** the tester of replays, a model, and as bug 4444 by the tester of the operator's tools, a model.
- **Shown:** 0.3.0 renamed a table, replaced it, and loaded an object there. Commit 99808c88 opened the store, and confirmed a load of that object
  under the former name. After the next upgrade, that load and a later `UPDATE` were gone. Stores of releases were not affected.
- **Cause:** the lease that upgrades a store is replayed too. Since the second fix of bug 3883 it notes more records, and did so for rules 4.
- **Fix:** `EarlierTablesAtUpgrade` notes those only for a lease of later rules.
- **Test:** `AnUpgradeByRules4LeavesTheDoubtsThatItDid` in tests/unit/catalog/object_record_test.cpp. Both testers' scripts pass.
