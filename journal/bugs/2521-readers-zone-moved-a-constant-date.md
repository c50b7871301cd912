# 2521. The reader's time zone still moved a policy's constant date

- **Found by** the tester of the fixes to policies, a model.
- **Shown:** `ts < DATE '2026-07-01'` opened more rows after `SET TimeZone`.
- **Cause:** [2038](2038-readers-zone-moved-a-policy.md) fixed only quoted text, as PostgreSQL does.
- **Fix:** in a policy, whatever follows from constants alone becomes an instant in its maker's zone. Views stay as in
  PostgreSQL.
- **Test:** `test_no_constant_of_a_policy_follows_its_reader` in tests/integration/access/test_policy_meaning.py.
- **Cost:** such a policy is stricter than PostgreSQL's. Columns and the clock still follow the reader.
