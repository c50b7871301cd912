# 7436. One old row got a join or a group by a weight refused

- **Found by** the tester of SQL, a model, before any release had it.
- **Shown:** with one weight under 1e-8, `JOIN ... ON weight > cut`, `GROUP BY id, weight` and `SELECT DISTINCT id, weight` got `22003`.
- **Cause:** the fix of [7064](7064-small-powers-lose-their-digits.md) refused every faint key, and both sides of every condition of a join.
- **Fix:** a key of a group, a `DISTINCT` or a window's partition gains its estimate as a further key. For joins the refusal is undone: they compare decimals.
- **Rejected:** a further condition on the estimates in a join. A side that comes from a table has none, which would bring back
  [7435](7435-a-weight-differs-from-itself.md).
- **Cost:** a join takes powers that agree in 20 places for equal, as 0.5.0 did. That is part of [7320](7320-some-small-numbers-still-lose-digits.md).
- **Test:** "Keys are told apart" and "An old row" in tests/dialect/cases/faint_numbers.sql.
