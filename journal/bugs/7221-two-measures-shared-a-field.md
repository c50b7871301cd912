# A query took another measure for the extreme of a key

- **Found by** the fixer of summaries, a model, on going through each hash. It was shown on 0.5.0.
- **Shown:** with a summary of `max(b + 101713275)` by `a`, `min(a)` was 101714273 for 0. That constant took a search of millions. By chance it
  strikes about one summary in ten million.
- **Cause:** a measure's column in the cells' files is 29 bits of a hash of its text. A summary's own measures must differ in those. But a
  plan also reads the column of a measure that follows from a key, and relies on its being absent.
- **Fix:** a summary that has the column of such an absent measure does not serve, and `EXPLAIN` says why.
- **Cost:** a few hashes for each summary that a plan weighs, which was not timed.
- **Test:** `test_a_measure_that_hashes_as_another_does` in tests/integration/derived/test_what_steps_tell_apart.py.
