# 2038. The reader's time zone moved a policy or a view

- **Found by** the tester of everyday use, a model.
- **Shown:** under `USING (sold_at < '2026-07-01')`, `SET TimeZone` opened seven hours of hidden rows. A view's total
  changed too.
- **Cause:** both are kept as text, and bound in the reader's session.
- **Fix:** they record their maker's zone. A patch shows their scope each quoted value before it is cast, and one whose
  type has a zone is read in that. A policy of 0.3.0 is read in the database's default zone, and a view of 0.3.0 follows
  its reader outside policies.
- **Test:** `test_a_quoted_time_is_read_in_its_makers_zone` in tests/integration/access/test_policy_meaning.py.
- **Not taken:** storing each literal's value. A column that later changes its type brings a cast that was not recorded.
