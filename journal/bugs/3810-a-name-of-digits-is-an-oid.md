# 3810. A role's name of digits was taken for an OID

- **Found by** the tester of the fixes to access, a model. 0.3.0 has it too.
- **Shown:** `NOT pg_has_role('4100', 'member')` opened rows to that role's members, and the user `"10"` passed for the administrator.
- **Cause:** the functions of privileges cast a name to `regrole`, which reads digits as an OID first.
- **Fix:** a role or schema is looked for by name first. In a policy, text is never an OID.
- **Test:** `test_a_role_of_digits_is_no_oid` and the next in tests/integration/access/test_named_objects.py.
