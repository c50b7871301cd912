# 2095. A named window that built on another lost its partition

- **Found** by the tester of the dialect, a model: a running sum over `(by_day ROWS 6 PRECEDING)` ran across stores.
- **Cause:** the parser followed a window's reference once, and ignored the reference of the window that it found.
- **Fix:** `named-windows-inherit-in-full.patch` follows the whole chain, applies it from its root, and refuses a cycle.
- **Also:** trying the neighbours showed bug 2400.
- **Test:** "a named window hands on what it has from another" in `tests/answers/windows.sql`, which fails on 0.3.0.
- **Cost:** none expected: it only changes planning. Not timed.
