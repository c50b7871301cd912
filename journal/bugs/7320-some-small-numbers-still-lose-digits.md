# 7320. Some small numbers still lose their digits in silence (open)

- **Found by** the fixer of [7064](7064-small-powers-lose-their-digits.md), a model. They are what that fix leaves.
- **Shown:** for a bare `numeric` of about 1e-10, `sum(x * x * price) / sum(x * x)` is wrong in its first digits. A `UNION` without `ALL` takes
  different faint powers for one. Powers under 1e-300 tie in a sort.
- **Cause:** only `exp` and powers other than squares and cubes have estimates. A set operation has no keys in the plan to guard. A float ends at 1e-308.
  By reading, an estimate is also lost in an array, an `IN` list, a variance or percentile, `EXCEPT ALL`, an outer query's column, and a table.
  Since [7435](7435-a-weight-differs-from-itself.md) and [7436](7436-an-old-row-refuses-a-weight-as-a-key.md), a join's conditions and a comparison with a
  number that has no estimate use the 20 places alone, as 0.5.0 did.
- **Considered, not built:** estimates for every rounded product. `sum(price * qty)` of bare numerics is among the commonest measures, and two more
  sums beside it would keep it from kernels and summaries. It needs a test at run time that costs ordinary numbers nothing.
- **Test:** the statements marked with this bug in tests/dialect/cases/faint_numbers.sql are expected to fail.
