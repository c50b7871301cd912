# 531. Three uses of a parameter need a cast

- **Found by** a reader of the parameters' rule, a model. PostgreSQL takes all three, and c63fb75 none.
- **Shown:** `RANGE $1 PRECEDING` over a time, `width_bucket(x, $1, $2, 10)` and `LIKE ANY($1)` get errors.
- **Cause:** by reading, each is rewritten before it is bound, and the first use in the rewritten form gives another type.
- **Fixed** as bug 2031.
