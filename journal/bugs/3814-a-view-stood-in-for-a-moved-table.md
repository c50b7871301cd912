# 3814. A view stood in for the policies of a moved table

- **Found by** the tester of the fixes to access, a model.
- **Shown:** one commit renamed `sales` and made a view of that name. The table was rebuilt and protected, and the past of `sales` showed
  all rows. 0.3.0 has it too.
- **Cause:** the rule of bug 3560 took the view for the table's replacement.
- **Fix:** a view has no policies, so for those its name counts as free, and the table's other names are followed.
- **Test:** in tests/integration/access/test_exchanged_names.py.
