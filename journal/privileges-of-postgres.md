# PostgreSQL's privileges give no more here

## The problem

`ALL` meant `ADMIN` in every scope. So `GRANT ALL ON sales`, the usual line for an application's user, lifted the table's
row policies and let her drop it, and `GRANT ALL ON SCHEMA` did so for every table. `REVOKE ALL ON SCHEMA` succeeded and left
the tables open. Scripts written for PostgreSQL showed all three.

The cause was one reading of each word for all kinds of object, with special cases for `USAGE`, `CREATE` and the database.

## The choice

The parser now has one table of what each privilege means on each kind of object, and refuses whatever is not in it.

| Statement | Options | Chosen, and why |
|---|---|---|
| `GRANT ALL` on a table | `WRITE`, or `SELECT` and the four actions | The second. `WRITE` includes `RESTORE`, which changes columns, as only an owner can in PostgreSQL. The price is that `ALL` gives no `OPTIMIZE` |
| `GRANT ALL ON SCHEMA` | Refuse it, or add `CREATE` | `CREATE`, as one more bit of a grant. Since PostgreSQL 15 nearly every set-up script has this line, and a refusal would have sent people to `WRITE`, which opens all tables |
| `REVOKE ALL ON SCHEMA` | Refuse it, store `USAGE`, or take the grants on the tables too | The third, with a refusal if a role, a member or `PUBLIC` would keep a table. A real `USAGE` would close every table whose grants follow the old manual, and an outright refusal would stop scripts that only harden an empty schema |

None of these was built twice: they differ in meaning, not in speed.

## How it is known

`test_grants_as_in_postgres.py` crosses 19 lists of privileges with 4 kinds of object, on Varve and on the reference
PostgreSQL. After each statement that both accept, it tries 23 things as the user, and demands that what works here works there.
It does the same for revocations, with the grant held by the user, her role or `PUBLIC`. Eight usual scripts must give
exactly the same in both.

It was suspected that `INSERT` or `UPDATE` might give more than its own statement. They do not.

## What still differs

- Everyone has `USAGE`, so `GRANT SELECT` works without it, also after a `REVOKE ALL ON SCHEMA`.
- A schema's maker gets `ADMIN` on it, and so reads what others put there. PostgreSQL's owner can only drop that.
- `SELECT` opens the retained past, which PostgreSQL does not have.
