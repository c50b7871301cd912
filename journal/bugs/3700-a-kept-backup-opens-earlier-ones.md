# 3700. A kept backup opens earlier ones (open)

- **Found by** the fixer of bug 3560, a model, in the rule of that fix.
- **Shown:** each rebuild kept the last table as `old`. Then `sales` got a policy and was dropped. A user who could read all of `old` also
  read its earlier tables. 0.3.0 has it too.
- **Cause:** while the name that is read is in use, only the present holders of a table's other names count.
- **Tried:** on paper, counting their last holders too. With other names the history is a rebuild through a staging name under which a protected
  stranger was later dropped. That would close a published table's past for good, as in bug 3371. See bug 3516.
- **Test:** expected to fail in tests/integration/access/test_spare_names.py.
