# PostgreSQL's last digits

A last digit shows once it is cut off or picks a row: `floor(ln(1000.0) / ln(10.0))` was 2 for PostgreSQL's 3, and
`percentile_disc(0.07)` of 100 rows took the 7th for its 8th.

## Roots, powers and logarithms

PostgreSQL gives 16 digits or more, and a double has 15. An error would refuse every `sqrt` of an amount. No one float
serves: `long double` is unsure of the 17th digit, and 113 bits cannot fill 38 digits. So a value is computed in
`long double` with a bound on its error, and again in 113 bits, then in 100 digits, only while that bound leaves the
rounding open. Small whole powers are multiplied out. In 15 expressions over 5,000 rows, every digit up to the 20th
place is PostgreSQL's.

It costs time. Milliseconds for the averages of 50 groups of a million `numeric(12, 2)`; one warm run each, with two
workers on 4 cores of a busy machine. Floats, and integers but for `log(b, x)`, are computed as before.

| Of | `sqrt(r)` | `ln(r)` | `log(r)` | `exp(r * 0.001)` | `power(r, 2)` | `power(r, 0.37)` |
|---|--:|--:|--:|--:|--:|--:|
| 15 digits | 43 | 37 | 46 | 33 | 40 | 42 |
| PostgreSQL's | 70 | 99 | 126 | 79 | 40 | 251 |

## Percentiles

| Option | Verdict |
|---|---|
| Read the fraction as a double | Mended 0.55 of 100, but not 0.07. DuckDB subtracts the product from the count, which rounds again |
| Nudge the fraction when binding | Not built. The rounding depends on the count |
| Aggregates of another name | Not built. The binder and partial aggregates know quantiles by name |
| **Mark the fraction with an alias of its type** | Chosen. It travels with the plan, and one interpolator reads it |

The first version marked the fraction before DuckDB took its absolute value, which dropped the mark. The interpolator
also gives `percentile_cont` PostgreSQL's last digit, and an interval its months.

## Tiny quotients

A quotient that is not zero, but would be rounded to it, gets `22003`. Averages, products and powers are still rounded:
the mean of residuals and a decayed weight are often that small, and an error would stop queries that round them anyway.
