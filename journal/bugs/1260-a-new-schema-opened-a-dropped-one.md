# 1260. A new schema opened the tables of a dropped one

- **Found by** the reader of row policies, a model.
- **Shown:** a user with `CREATE ON DATABASE` made a schema under a dropped one's name, and could then read the past of
  all its tables and undrop them, without a grant and past their policies.
- **Cause:** grants on a schema go by its name, and its creator gets `ADMIN`.
- **Fix:** the commit is refused unless the creator already administers all that is retained under that name. Ending a
  grant's reach at its schema's birth would have changed logged `UNDROP`s, and an administrator's way to bring a schema
  back. The creator can now also use the schema in the same transaction.
- **Test:** `test_a_new_schema_opens_nothing_of_a_dropped_one` in tests/integration/access/test_user_limits.py.
