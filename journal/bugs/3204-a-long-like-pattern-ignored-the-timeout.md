# 3204. A long `LIKE` pattern kept workers busy after its timeout

- **Found by** the fixer of nodes, a model, among the neighbours of bug 2150.
- **Shown:** after `57014`, a worker went on matching 600 bytes of `a_` against 2,000 texts of 27 KB, on two cores.
- **Cause:** the kernel for patterns may compare the whole pattern at each byte, and has no stop point.
- **Fix:** it takes only patterns of up to 64 bytes. DuckDB's matching, which sees a cancel, has the others.
- **Cost:** longer patterns lose the kernel; not measured.
- **Test:** the case `like` in tests/integration/limits/test_long_rows.py.
