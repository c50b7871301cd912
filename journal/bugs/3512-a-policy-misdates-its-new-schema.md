# 3512. A policy misdates a schema of its own transaction

- **Found by** the tester of the last fixes to access and loads, a model.
- **Shown:** a transaction made a schema and a policy that names it, and then enabled row security. Another commit came first,
  and the policy's readers got `3F000`. With `ENABLE` before the policy it works. No release had it.
- **Cause:** by reading, `DateNewSchemas` (bug 3000) also dates the staged policy. The next statement copies that date, which is
  before the commit's.
- **Fix:** only the commit dates a condition. Until then it has no date, and only its own transaction can see it.
- **Test:** `test_a_policy_finds_a_schema_of_its_own_transaction` in tests/integration/access/test_exchanged_names.py.
