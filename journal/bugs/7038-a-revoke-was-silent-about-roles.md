# 7038. A `REVOKE` said nothing though a role kept the access

- **Found by** the tester of access, a model.
- **Shown:** `REVOKE ALL ON SCHEMA` succeeded without a notice, and the user read on through her role's grant on the
  schema.
- **Cause:** the notices looked only at her own grants, and only for tables and folders.
- **Fix:** after any revocation of grants, a notice names each grant to her, her roles or `PUBLIC` that still gives what
  it took. It is no refusal, since PostgreSQL too leaves her a role's schema. The manual now says which grants bring
  `0A000`.
- **Test:** `test_a_notice_tells_what_a_role_keeps_open` in tests/integration/access/test_revocations.py.
