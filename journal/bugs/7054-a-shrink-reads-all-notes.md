# 7054. A shrink from 96 to 64 workers read the store 100,000 times

- **Found by** the tester of scale, a model.
- **Cause:** whenever a worker saw another go, it read the notes of all workers.
- **Fix:** it reads only the notes of those that have gone. One that has handed its cache over counts too, since its heirs learn from the
  note which columns are hot.
- **Cost:** the keys of a worker that is lost before its first note, within 30 s of its start, are no longer warmed from older notes.
- **Not done:** a worker that starts still reads all notes, and a shrink costs those that stay times those that go.
- **Test:** `test_a_shrink_reads_only_the_notes_of_those_that_leave` in tests/integration/cluster/test_warmth.py.
