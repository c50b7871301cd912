# 2070. A scalar subquery lost a number's places

- **Found by** the design review, a model.
- **Shown:** `7 / (SELECT avg(n) / 10 FROM t)` had 16 places for 20, and `VALUES ((SELECT x FROM t))` stored 1.5 for 1.50.
- **Cause:** DuckDB guards a scalar subquery with `error()`, which it calls volatile. The places of a volatile number were guessed.
- **Fix:** the dialect has one test for randomness, `IsRandom`, which passes over `error()` and enters lambdas.
- **What failed:** that alone refused the subquery's text. The guard has the subquery's type, so it passed for a number with lost
  places. Now it counts as no value, like NULL.
- **Cost:** a subquery whose places vary computes them too, as one in `FROM` does.
- **Test:** tests/dialect/cases/declared_places.sql.
