# 426. The changelog left out that asyncpg's strings for intervals now fail

- **Found by** the tester of clients, a model. It came from the fix of bug 117.
- **Shown:** `ts + $1` with `'1 day'` worked at 6ad3da6, which described the parameter as `text`. It is now an
  `interval`, and asyncpg refuses a string.
- **Fix:** the changelog has the step. The description stays, since a `timedelta` was refused before, and PostgreSQL
  describes it so. No program changed, so there is no test.
