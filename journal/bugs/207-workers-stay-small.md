# 207. Workers stayed small after a warehouse had shrunk again

- **Found by** a tester of the operator's tools, a model.
- **Shown:** After a growth to 8 workers and back to 1, that one kept an eighth of its memory.
- **Cause:** The fix of bug 161 restarted only workers that were too large, and no adopted one.
- **Fix:** A worker that was cut down is restarted once its share has grown by over a quarter. One that was always small
  is left alone, so a mere shrink restarts none. An adopted worker's size is read from its command line.
- **Test:** `test_it_gets_its_size_back_even_from_another_supervisor` in tests/integration/limits/test_default_sizes.py.
- **Since bug 7061** a worker that was always small is restarted too.
