# 2071. A cast to a number's own type was forgotten

- **Found by** the design review, a model.
- **Shown:** for a `numeric(12, 2)`, `coalesce(amount, 0)::numeric(12, 2)::text` was `0`. `CREATE TABLE AS` with such a cast made
  a column without the declared scale.
- **Cause:** the binder drops a cast that changes no type, and a cast counted as written by its offset in the text.
- **Fix:** the binder makes each cast of the statement a `WrittenCast`, and keeps those to a decimal. `DropIdleCasts` removes
  the ones that change no places, so those plans stay as they were.
- **Not built:** a marking call in the syntax. Every rule that looks for a cast would have had to look through it.
- **Test:** tests/dialect/cases/declared_places.sql.
