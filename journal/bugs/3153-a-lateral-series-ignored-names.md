# A lateral series ignored its arguments' names

- **Found by** the fixer of the engine, a model, from a lead.
- **Shown:** `generate_series(stop := n, start := 1)` gave no rows. With constants it is refused.
- **Cause:** arguments that read a column become a select list, where a name is only an alias.
- **Fix:** it gets `42883`, as with constants (`zzz-lateral-series-take-no-names.patch`).
- **Test:** tests/answers/rare_faults.sql.
