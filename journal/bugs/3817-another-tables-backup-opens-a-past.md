# 3817. Another table's backup opens a past

- **Found by** a tester of the fixes of access, a model, while trying the fix of bug 3560.
- **Shown:** `sales` was rebuilt through `old` without a user's grant, and `old` was dropped. She got `42501` for `old AT (...)`. Once a
  table that she may read was renamed to `old`, the same read gave all rows. 0.3.0 has it too. A build from before that fix refused it.
- **Cause:** while the name that is read is in use, `Successors::Of` asks for grants only on that name's holders.
- **Fix:** that of bug 3700. With other names this is the history of bug 3516, and the grant's date tells them apart: there she got it
  only once the table had left its earlier name.
- **Test:** in tests/integration/access/test_exchanged_names.py.
