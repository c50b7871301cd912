# 239. A repeat missed the error that its first try had recovered from

- **Found by** the tester of transactions and the past, a model.
- **Shown:** after `SAVEPOINT`, a statement that had failed at first succeeded in the repeat. The client did not roll
  back, and `COMMIT` got `22023`.
- **Cause:** a repeat hides errors that the first commit itself may have caused, and took too many for such.
- **Fix:** `42883`, `42809` and `2BP01` follow from the tables, which are rewound, so they are passed on.
- **Wrong guess:** so does `0A000`. The repeat of an `UNDROP` can get it from the present (bug 249), so it is hidden
  again.
- **Second fix:** users, grants and warehouses have no past, and neither has a timeout. So the request's record has a
  trace: a hash and the SQLSTATE of each statement that failed under a savepoint, and did not succeed later. The repeat
  runs the statement, and fails it with that code whatever comes of it. Messages are not kept, as they may hold values.
  The rule about tables remains for earlier releases' requests, and past the trace's bounds.
- **Cost:** a new field in the log and in checkpoints: 18 bytes a failure, at most 2,000 of them a request, and 256 MB
  for all traces. Past half of that, new traces keep only failures and times.
- **Test:** `test_a_repeat_gets_the_error_that_its_first_try_recovered_from` and the next two, in
  tests/integration/sessions/test_request_ids.py.
