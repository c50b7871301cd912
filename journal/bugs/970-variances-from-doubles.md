# 970. Variances of exact numbers had a double's digits

- **Found by** a model, as a part of 602.
- **Shown:** `variance(id)` of 0 to 99 was 841.666666666667 for PostgreSQL's 841.6666666666666667. Of `bigint`s that lie
  close together past 2^53, no digit was right.
- **Cause:** the values were cast to doubles, and the result back.
- **Fix:** an aggregate that keeps the count, the sum and the sum of squares in up to 320 bits, and rounds where
  PostgreSQL does. A result of 1e18 or more gets `22003`, as a quotient does.
- **Cost:** 1.6 to 1.9 times the CPU of the same variance of floats, over 38 million rows in 14 groups.
- **Rejected:** a rewrite as `sum(x * x)`, which overflows from 19 digits on and draws a volatile argument twice. Fewer
  places for wide types, which would round their small variances.
- **Test:** tests/dialect/test_variances.py.
