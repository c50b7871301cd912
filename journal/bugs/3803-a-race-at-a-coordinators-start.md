# 3803. A starting coordinator read its workers while the first roster added them

- **Found by** the fault run `chosen-3`, under ThreadSanitizer on crowded cores, in two of four runs.
- **Shown:** a data race in `FindUnusableWorkers`. No crash was seen.
- **Cause:** the first announcement ran on the main thread. Since it lists unusable workers, it reads a map that only the loop
  may touch, and a roster can come before it.
- **Fix:** every announcement runs on the loop. The start waits for the first.
- **Test:** the fault runs under ThreadSanitizer, which show it only sometimes.
- **Cost:** none.
