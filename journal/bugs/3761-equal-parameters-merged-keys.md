# 3761. Parameters with equal values merged two keys of a `ROLLUP`

- **Found by** the fixer of the dialect, a model, who followed a tester's lead.
- **Shown:** `ROLLUP (i + $1, i + $2)` with 1 for both gave its detail rows twice, in place of the subtotals.
- **Cause:** keys that are equal once bound count as one, and a bound parameter is only its value.
- **Fix:** among several grouping sets, such keys must also have the same parameters (`zzz-parameters-tell-keys-apart.patch`).
  `GROUPING` had the same mistake.
- **No bug:** the lead itself was a column `i + $1` beside the key `i + 1`. There PostgreSQL's answer depends on its plan, and
  Varve gives that of the generic one.
- **Test:** tests/dialect/test_parameter_keys.py.
