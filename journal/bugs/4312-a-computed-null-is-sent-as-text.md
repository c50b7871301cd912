# 4312. A computed NULL was sent as `text`

- **Found by** the tester of the last fixes, a model. The fix of 4023 made `text` of what had been `integer`.
- **Shown:** `n + NULL` of a `numeric`, `a[NULL]` of an `integer[]` and `b || NULL` of a `bytea` arrived as `text`.
- **Cause:** DuckDB folds a call with a bare NULL before it binds it, so a result whose type follows from the operands had none.
- **Fix:** in `postgres`, such a call is bound with a column in the NULL's place, and a decimal result is a numeric without places
  (`zzzz-bare-nulls-leave-calls-their-type.patch`).
- **Wrong guess:** with the operand's places, `coalesce(n + NULL, 1)` became `1.00`.
- **Not changed:** the bare NULL of a view that 0.3.0 made arrives as `text`, as in PostgreSQL, while the catalogs list the `integer` that was
  stored. That is the cost of 4023, and the changelog says to replace such a view. A NULL that picks another overload is
  [4471](4471-a-bare-null-beside-a-time.md).
- **Test:** cases of `test_as_in_postgres` in tests/dialect/test_sent_types.py.
