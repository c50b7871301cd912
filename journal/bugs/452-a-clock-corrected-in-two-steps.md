# 452. A clock that was corrected in two steps hid commits from reads by time

- **Found by** a tester of the last fixes, a model. It came from the fix of bug 419.
- **Shown:** 260 s ahead, then back by 130 s twice: `AT (TIMESTAMP => now)` lacked an acknowledged row.
- **Cause:** the first step fixed where the ambiguous times begin, and the second was ignored.
- **Fix:** each further step back moves that beginning.
- **Test:** `RetentionTest.RefusesThemAlsoIfTheClockComesBackInTwoSteps` in tests/unit/catalog/retention_test.cpp.
