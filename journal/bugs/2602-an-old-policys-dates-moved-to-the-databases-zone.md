# 2602. The dates of a policy of 0.3.0 move to the database's zone

- **Found** by the tester of the fix of 2521, a model.
- **Shown:** a policy of 0.3.0 with `ts >= DATE '2026-01-01'`, whose maker and reader both work in New York, shows five more
  hours after the upgrade.
- **Cause:** 0.3.0 recorded no zone, and read the date in the reader's, which was bug 2038. Such a policy is now read in the
  database's default zone.
- **Not chosen:** the reader's default zone, since users may set their own. The maker's zone cannot be known any more.
- **Fix:** none in the program. It is a step of the upgrade to give such a policy its condition again.
