# A view or policy committed after its table's drop

- **Found by** the tester of the fixes to access, a model.
- **Shown:** the other order of bug 3259: `DROP TABLE ... RESTRICT` committed first. Readers then got `42P01`.
- **Cause:** the commit took a source without a holder for a built-in one.
- **Fix:** one with tied columns never is, so the write gets `40001`. A view of the dialect `duckdb` goes by name, and still commits.
- **Test:** in tests/integration/access/test_races_of_definitions.py.
