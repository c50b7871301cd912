# 7072. A row that `WHERE` had set aside still raised an error

- **Found by** the reader of the journal, a model. Bug 252 had seen it and left it.
- **Shown:** `WHERE id % 7 <> 0 AND code::int > id % 2` got `22P02` for the rows that its first term excludes.
- **Cause:** DuckDB combines comparisons with constants, and gives them back after all other terms. It also put the second half of a `BETWEEN` last.
- **Fix:** before a term that can fail is taken in, the combined comparisons of computed values are given back. Those of plain columns cannot fail,
  and go first. A filter without such a term is planned as before.
- **Limit:** the rule trusts DuckDB's word on which functions can fail, and orders terms within one filter. A term on one table still runs before a join's.
- **Test:** "A term that can fail runs after those that are written before it" in tests/dialect/cases/guarded_quotients.sql.
