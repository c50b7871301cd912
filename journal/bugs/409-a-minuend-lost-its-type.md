# 409. On the left of a minus, a parameter lost the type of its cast

- **Found by** the tester of the fixes, a model. It is the rest of bug 375.
- **Shown:** after `$1::timestamp`, `$1 - day` gave 1 for `1 day 09:30:00`.
- **Cause:** the right operand alone chose the overload, and each use then read the text by itself.
- **Fix:** such a parameter has the type of its first cast in all its uses, as an instant has (bug 316).
- **Not chosen:** the type of any earlier use. The binder meets `WHERE` first, so `SELECT $1 - day ... WHERE ts <= $1`
  would change from PostgreSQL's answer. Without a cast, each use reads the text by itself (bug 310).
- **Test:** `test_answers` in tests/integration/sessions/test_parameters_together.py.
