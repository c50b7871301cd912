# 2502. A widening stopped pooled inserts for good

- **Found by** a tester of these fixes, a model. It came from the fix of bug 2220; no release had it.
- **Shown:** after `ALTER n TYPE bigint`, each use of a shared `INSERT ... VALUES ($1)` got `0A000`, also from clients
  that only knew the new type.
- **Cause:** a statement whose parameters had been described in two ways was in doubt for ever.
- **Fix:** as in PostgreSQL, a named statement keeps the first types: one that would change becomes a declared one.
- **Test:** `test_a_shared_statement_keeps_its_parameters_first_types` in
  tests/integration/sessions/test_behind_a_pooler.py.
