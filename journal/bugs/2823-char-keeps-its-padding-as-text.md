# 2823. Four uses of a `char(n)` as text kept its padding

- **Found by** the fixer of the dialect, a model.
- **Shown:** once the comparison of every function also gave `char(n)` arguments, `concat_ws(code, ...)`,
  `format(code)`, `regexp_like(code, ' ')` and `'{x}'::text[] || code` differed.
- **Cause:** the first two were listed as showing all their operands, and the third shares its plan with `~`. An array
  of quoted values passed for a literal even after a cast.
- **Fix:** each takes that operand as text, and only a bare quoted array is a literal.
- **Test:** tests/dialect/cases/typed_arrays.sql.
