# 4232. A `ROLLUP` key with a cast to `varchar` in one place was refused

- **Found by** the tester of the fixes to SQL, a model. 99808c88 answers it, and 0.3.0 refuses it too.
- **Shown:** `coalesce(v, 'n/a'::varchar)` beside `ROLLUP (coalesce(v, 'n/a'))` got `0A000`. So do `i = 1 OR i = 2` beside the key `i IN (1, 2)`,
  and a text's `x = '1.0'` beside `x = '1'`.
- **Cause:** since [3438](3438-a-quoted-number-was-taken-for-a-keys.md), an expression with a key's outline is refused unless
  it is known to be that key or to differ from it.
- **Fix:** there is no doubt if the key has a column that no other key gives, since PostgreSQL then takes the expression for that key or
  refuses it. So it is that key, if the two are bound alike. A column that is in all grouping sets may be a primary key, and counts as
  giving its whole table.
- **Still open:** where other keys give the columns, the answer depends on whether `v` is a `text` or a `varchar`, which only the finished
  plan tells. Earlier attempts at 3438 to equate more spellings gave wrong totals.
- **Test:** `test_a_constant_declared_as_varchar_matches_its_rollup_key` in tests/differential/test_declared_parameters.py, and the last
  statements of tests/dialect/cases/group_keys.sql, of which the very last is expected to fail.
- **Since 0.5.0 it is** closed: the remaining refusals are now the documented rule. See [the rule for rare spellings](../rare-spellings.md).
