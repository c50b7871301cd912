# 424. A placeholder's NUMERIC, and from_json's types, rounded values

- **Found by** the tester of clients, a model.
- **Shown:** after `CREATE TABLE t AS SELECT 0::numeric AS total`, an `UPDATE` stored 12 for 12.49. In the structure of
  `from_json`, `"NUMERIC"` kept three places, and `"FLOAT"` was a `REAL`.
- **Cause:** the cast takes its scale from its operand, so the new table never saw a bare `NUMERIC`. A structure's names
  of types are parsed at binding, where DuckDB's meanings held.
- **First fix,** which DuckDB's dialect keeps: `NULL` or zero, cast so as a new table's column, gets `0A000`, as a declared column does. So does a bare
  `NUMERIC` in a written structure (src/sql/dialect/open_numerics.cpp). There `FLOAT` is a `DOUBLE`, in older views too
  (type-names-in-json-structures.patch).
- **Cost:** statements with those spellings need a precision, even if they never lost a digit.
- **Rejected:** refusing every such cast in a new table's query. `amount::numeric` changes no value, and is common.
- **What that left:** the column had its source's scale, and so had a placeholder in a subquery or a `UNION`. `NUMERIC`
  kept three places in a structure that was computed.
- **Fix in PostgreSQL's dialect:** such a column [has 20 places, or refuses to round](../postgres-numbers.md#columns-without-a-scale),
  however deep its source lies. A structure's `NUMERIC` has 20 places. Columns that exist keep their types.
- **Test:** tests/dialect/test_numbers.py and cases/numbers.sql; two cases in tests/answers/spellings.sql.
