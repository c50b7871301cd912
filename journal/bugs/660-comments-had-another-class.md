# 660. Tools saw no comments on tables and schemas

- **Found by** a model, while it went through tools' catalog queries.
- **Shown:** Metabase's and DBeaver's join on `classoid = 'pg_class'::regclass` gave NULL.
- **Cause:** `pg_description` used PostgreSQL's OIDs of the two catalogs, and `regclass` our own.
- **Fix:** both use PostgreSQL's.
- **Test:** "Metabase: tables" in tests/integration/sessions/tool_queries.sql.
