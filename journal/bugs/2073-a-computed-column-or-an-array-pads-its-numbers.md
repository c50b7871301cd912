# 2073. A computed column or an array padded its numbers

- **Found by** the reader of the journal, a model, as known issue [1652](1652-padded-numbers.md).
- **Shown:** in a column made from `sum(amount)`, 1e17 / 3 ended in `.33`, and a 5 that was copied to a bare `numeric` had the
  text `5.00`. So did the quotient of a number that came through a slice of an array.
- **Cause:** with at most 8 places, the scale of the type stood in for places that were not stored or not followed.
- **Fix:** a computed column stores each value's places. Places that cannot be followed are unknown, and lie between those of the
  value and those of the type. A result is computed for both, and refused unless they agree (`unknown_places.h`). The flag
  `are_evened` and its two passes are gone.
- **Not built:** refusing every quotient of unknown places, which would refuse ordinary ratios.
- **Not mended:** a table of 0.3.0 has no such column, so there the scale still stands in. So it does for a whole `numeric(37, 0)`.
- **Test:** tests/dialect/cases/followed_places.sql.

It costs time in ratios over such a table. These are milliseconds for 100 groups of 3 million rows, on 2 cores of a busy machine,
each a median of 7.

| | Before | After |
|---|--:|--:|
| `sum(r)`, which did not change | 6 | 10 |
| `sum(r) / sum(p)` | 7 | 14 |
| `sum(r * q) / sum(q)` | 8 | 14 |
| `sum(round(r / p, 2))` | 141 | 236 |

The third took 96 at first. Now the places of exact sums and products are integer arithmetic, which kernels compute.
