# 145. A joined table's condition escaped the memory flag and every cancel

- **Found by** the tester of overload, a model.
- **Shown:** 830 to 2,000 MB on a worker of 256 MB, and a busy core long after the timeout.
- **Cause:** `Kept::Get` made its things for nobody, and some of them run a user's expression.
- **Fix:** whatever it makes is the calling statement's work. If that is stopped, the next statement that wants the
  thing makes it. The worker peaked at 132 MB.
- **Test:** `test_a_condition_on_a_joined_table_is_refused_memory_and_stopped` in
  tests/integration/limits/test_costly_statements.py.
- **Cost:** the statement that builds a joined table's index counts as its holder while it runs.
