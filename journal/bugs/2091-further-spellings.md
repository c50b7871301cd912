# Further spellings had DuckDB's meaning

- **Found by** the tester of the dialect and that of reports, a model.
- **Shown:** fourteen rare spellings differed in silence, each for a cause of its own.
- **Cause:** a spelling without a rule keeps DuckDB's meaning.
- **Fix:** these now have PostgreSQL's meaning: `ORDER BY name COLLATE`, the text of whole rows in an array or a column,
  limited `VALUES` in an `INSERT`, lax constant paths in `json_exists` and `json_value`, `1.50e1`, `E'\v'`, a half
  before 2000 in `timestamp(0)`, `FROM repeat(...)` and `"char"` beside integers. These are refused: `interval
  minute to second`, a later name under `WITH RECURSIVE`, and `ntile` whose count differs within a partition.
- **The rest, later:** a negative `oid`, a long `name`, `pg_typeof` of `varchar` and `char`, computed JSON paths, and rows in
  rows, `nullif` and `CASE` have PostgreSQL's meaning. So has `IS NULL` of a row that a subquery or `coalesce` gives. These
  are refused: `interval '2' days` where PostgreSQL takes the unit for a name, `date '01/02/03 BC'`, `::bit`, and letter
  case or regular expressions beyond ASCII under `COLLATE "C"`.
- **Wrong guess:** `::bit` was first made one bit, as in PostgreSQL. But a `BIT` column holds any length here, so
  `c = '0110'::BIT` missed its rows in silence. Two tests that wrote it now write `varbit`.
- **Test:** tests/dialect/cases/clauses.sql and rare_spellings.sql.
