# 307. Some faults that a first try recovered from were not repeated

- **Found by** the tester of repeats, a model. It is the rest of bug 239.
- **Shown:** every repeat got `22023`, if the client's next write depended on such a fault. Nothing was committed twice.
- **Cause:** the trace lacked a fault in a `FETCH` or a `COPY TO STDOUT`, and one before the first write.
- **Fix:** every query of a transaction with an ID is traced, and a result that was cut short is noted with its number
  of rows. The repeat's result fails after as many, so in the same `FETCH`. Before the first write only faults are
  noted, since those queries see the present.
- **Not changed:** a statement that failed before its first row and then succeeded is not failed again. Drivers make
  such retries by themselves, and only on some connections, so failing it would stop their repeats for good. A client
  that writes down how many tries it took sends other statements, which is no repeat.
- **Test:** `test_a_repeat_gets_the_timeout_that_its_first_trys_rows_got` in tests/integration/sessions/test_request_ids.py.
