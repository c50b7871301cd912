# 2822. Four spellings were refused, and two were ignored

- **Found by** earlier testers of the dialect, each, a model.
- **Shown:** `coalesce('1', '2', 3)`, `'on'::boolean`, `SET TIME ZONE 5` and `varbit` were refused. `'2026-07-01
  10:00'::timetz` took today's offset, and `extra_float_digits = 0` changed nothing.
- **Cause:** DuckDB finds a common type in pairs, and lacks the other spellings. It skips the date of a `timetz`. The
  setting took any value.
- **Fix:** each has PostgreSQL's meaning, but for the setting, which takes only the values that need no rounding.
- **Checked later:** no driver was found that sends 0 by itself. JDBC's code sends 2 or 3. So 0 stays refused at login too.
- **Test:** tests/dialect/cases/rare_spellings.sql.
