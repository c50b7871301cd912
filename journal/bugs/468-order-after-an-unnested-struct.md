# 468. ORDER BY after an unnested struct took another column

- **Found by** a tester, a model, from public reports.
- **Shown:** with `COLLATE`, with `#2`, and after a set operation.
- **Cause:** entries of the select list were mixed up with columns of the result.
- **Fix:** order-by-finds-its-column.patch.
- **Test:** tests/answers/order_keys.sql.
