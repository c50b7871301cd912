# 2075. A numeric as a JSON key lost its zeros

- **Found by** the reader of the tests, a model.
- **Shown:** `jsonb_object_agg(x, n)` made one member of the keys 1.1 and 1.10.
- **Cause:** a key was the argument's JSON in quotes, and a number in JSON may end in other zeros.
- **Fix:** a numeric key is bound as a cast to text, so it has PostgreSQL's zeros or is refused. It costs nothing else.
- **Test:** the last statements of tests/dialect/cases/declared_places.sql.
