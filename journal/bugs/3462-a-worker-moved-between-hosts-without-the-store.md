# 3462. A worker moved between two hosts that lacked the store

- **Found by** the tester of the fixes to nodes, a model. No release had it.
- **Shown:** two of three hosts lost the store. They passed the only worker to each other, and the third stayed idle.
- **Cause:** the fix of bug 3252 gave a worker up for a host with the store, but dealt it out to any.
- **Fix:** hosts without the store come last, and no worker is given up to spread a warehouse to them.
- **Test:** `PassesOverHostsThatLackTheStore` in tests/unit/cluster/staffing_test.cpp.
