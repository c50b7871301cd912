# 2743. A long element of a `varchar(n)[]` was not set aside

- **Found by** the tester of loads and clients, a model.
- **Shown:** the load got `22001` despite `REJECTS_TABLE`, without a file or line.
- **Cause:** `FindProblem` checked the length only of plain text.
- **Fix:** it checks every leaf.
- **Test:** `test_an_element_that_is_too_long_is_set_aside` in tests/integration/loads/test_rejects.py.
