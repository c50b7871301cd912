# 4232. A `ROLLUP` key with a cast to `varchar` in one place is refused: open

- **Found by** the tester of the fixes to SQL, a model. 99808c88 answers it, and 0.3.0 refuses it too.
- **Shown:** `coalesce(v, 'n/a'::varchar)` beside `ROLLUP (coalesce(v, 'n/a'))` gets `0A000`. So do `i = 1 OR i = 2` beside the key `i IN (1, 2)`,
  and a text's `x = '1.0'` beside `x = '1'`.
- **Cause:** since [3438](3438-a-quoted-number-was-taken-for-a-keys.md), an expression with a key's outline is refused unless
  it is known to be that key or to differ from it.
- **Tried:** nothing, for lack of time. Earlier attempts at 3438 to equate more spellings gave wrong totals.
- **Test:** one case of `test_a_constant_declared_as_varchar_matches_its_rollup_key` in tests/differential/test_declared_parameters.py is expected to fail.
