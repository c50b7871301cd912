# 1052. A whole row in a view kept the columns of the view's creation

- **Found by** a model.
- **Shown:** in `postgres`, a view of `to_json(t)` lacked an added column and gave a renamed one its old name.
  PostgreSQL gives the present columns.
- **Cause:** a view is shown its tables as it first found them, so that `*` and names keep their meaning.
- **Fix:** a query that needs such a row gets `42703` until the view is replaced
  (written-with-views-of-outdated-rows.patch). `count(t)` and the view's other columns still work.
- **Cost:** `(t).a` and `ROW(t.*)` are refused too, as is `t::text` after a rename, though their values were right.
- **Not built:** the present row. It needs columns that the row sees, but no star, name or `NATURAL JOIN` does.
- **Test:** tests/dialect/cases/views.sql.
