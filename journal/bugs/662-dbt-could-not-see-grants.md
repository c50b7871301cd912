# 662. dbt revoked no grants unless it was the built-in administrator

- **Found by** a model, while it went through tools' catalog queries.
- **Shown:** its query for a table's grants had no rows, so a reader who was taken out of an incremental model would have stayed.
- **Cause:** `varve` was every grant's grantor, and other users were hidden.
- **Fix:** whoever has `ADMIN` on a table sees its grants, as their grantor.
- **Test:** the last of tests/integration/access/test_privileges.py.
