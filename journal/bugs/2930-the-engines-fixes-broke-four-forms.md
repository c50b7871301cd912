# 2930 to 2935. The engine's fixes broke four forms

- **Found** by the tester of those fixes, a model. No release had them.

| Bug | Shown | Cause | Fix |
|---|---|---|---|
| 2930 | `array_agg(DISTINCT (SELECT c))` lost the padding of a `char(n)` | It was collected by `list`, which the dialect does not follow | `array_agg` |
| 2931, 2935 | A lateral left join on a random comparison was refused, and a join on `coalesce(k, uuid())` tested every pair | Such a comparison was no longer a join's key | It is again, and only the optimizer leaves it alone |
| 2932 | `interval '30 days'` was taken for the `ROLLUP` key `interval '1 month'` | Equal values need not be the same | Their texts count too |
| 2933 | The text of a fixed-size array quoted JSON | A list of JSON has a cast of its own | JSON is not quoted |

- **Later:** `list_contains` with arrays of two fixed sizes was refused (2934) since
  [2852](2852-an-array-was-read-past-its-end.md). Their common type was the larger array, and is now a list
  (`tests/answers/nested.sql`).
- **Test:** `tests/answers/rare_faults.sql` and `tests/dialect/cases/clauses.sql`.
