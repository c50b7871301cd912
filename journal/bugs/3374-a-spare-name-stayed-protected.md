# A spare name stayed protected

- **Found by** the tester of the fixes to access, a model.
- **Shown:** after a protected table was rebuilt through `old`, each rebuild of an open table through `old` got `55000`.
- **Cause:** the fix of bug 2045 guards every name that a protected table had last.
- **Fix:** a name is noted as spare when a swap moves a protected table there. Once that is dropped, another swap may do the same.
- **Left:** a rename to `old` that is committed by itself is still refused. Nothing tells it from one that publishes the table:
  `sales TO old; new TO sales | DROP old | items TO old` is `staging TO sales; waiting TO staging | DROP sales | fresh TO sales` with
  other names, and that must be refused. Its test is expected to fail.
- **Rejected later:** freeing a spare name for any rename once the drop is committed. That is less code and would pass the test, but it lets
  the second history through, so it would trade a refusal for a leak.
- **Test:** in tests/integration/access/test_spare_names.py.
- **Status:** The refusal is now the documented rule of [families of names](../families-of-names.md).
