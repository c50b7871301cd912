# 2024. A padded parameter missed its `char(n)` row

- **Found by** the tester of clients, a model.
- **Shown:** `'ab   '`, declared as `varchar` or `bpchar`, matched nothing through `VALUES`, a subquery or `unnest`, so
  a `MERGE` added the row again. `code = $1::text` matched where PostgreSQL does not.
- **Cause:** both types were plain text, casts to `varchar` dropped their mark for parameters and arrays, and every
  constant expression was taken for a literal beside a `char(n)`.
- **Fix:** dialect/typed_text.cpp gives such a parameter the mark of its type, and passes an array's on to the elements
  that `unnest`, `ANY` or a subscript take from it. A `varchar` stays a literal to the binder, since JDBC declares every
  string so. Only a literal or a `varchar` yields to a `char(n)`.
- **Wrong guess:** that a cast of a literal to text leaves no trace in the bound tree. It does, so it needs no mark.
- **What failed:** at first the mark hid `ANY`'s `unnest` from the binder, so `x <> ALL(NULL::varchar[])` was true.
- **Cost:** a query with a `bpchar` parameter, or a `varchar` that ends in a space, uses no kept plan, and `= ANY` of
  such an array prunes no files.
- **Limit:** an array that comes out of a table or subquery is one of texts.
- **Test:** tests/differential/test_declared_parameters.py.
