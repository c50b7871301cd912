# 424. A placeholder's NUMERIC, and from_json's types, rounded values

- **Found by** the tester of clients, a model.
- **Shown:** after `CREATE TABLE t AS SELECT 0::numeric AS total`, an `UPDATE` stored 12 for 12.49. In the structure of
  `from_json`, `"NUMERIC"` kept three places, and `"FLOAT"` was a `REAL`.
- **Cause:** the cast takes its scale from its operand, so the new table never saw a bare `NUMERIC`. A structure's names
  of types are parsed at binding, where DuckDB's meanings held.
- **Fix:** `NULL` or zero, cast so as a new table's column, gets `0A000`, as a declared column does. So does a bare
  `NUMERIC` in a written structure (src/sql/dialect/open_numerics.cpp). There `FLOAT` is a `DOUBLE`, in older views too
  (type-names-in-json-structures.patch).
- **Cost:** statements with those spellings need a precision, even if they never lost a digit.
- **Rejected:** refusing every such cast in a new table's query. `amount::numeric` changes no value, and is common.
- **Still open:** that column has its source's scale, and so has a placeholder in a subquery or a `UNION`. `NUMERIC` keeps
  three places in an older view's structure, in one that is computed or a parameter, and inside a name such as
  `STRUCT(n NUMERIC)`.
- **Test:** two cases in tests/answers/spellings.sql; tests/integration/queries/test_open_numeric_bugs.py for what is open.
