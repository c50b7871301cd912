# 3966. A window's `max` over mixed padding is refused

- **Found by** the tester of the fixes to SQL, a model, in random statements. It was shortened by the auditor of open bugs, a model.
- **Shown:** `max(x) OVER ()` gets `0A000` if its padding shows and `x` is `coalesce(c, v)` of a `char(4)` and a `varchar`. 0.3.0 refuses that too,
  but answered if `c` came from a subquery as `(ARRAY[c])[1]`.
- **No broken promise:** the manual promises PostgreSQL's rows or an error, and the error names the cast that helps. The changelog says that
  some uses of arrays of `char(n)` now get `0A000`. So there is no fix, test or known issue.
