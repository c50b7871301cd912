# The cancel of a waiting statement was dropped

- **Found by** the tester of leads, a model.
- **Shown:** a connection's first statement, or one of over 64 KiB, ran and committed after its cancel.
- **Cause:** the cancel was forgotten whenever no whole message was buffered, even if the statement was still in the socket.
- **Fix:** a cancel is taken and kept exactly while the client has unanswered bytes, in the socket or the inbox. Whether the
  connection is queued no longer matters, so one that is queued for nothing keeps none.
- **Test:** tests/integration/limits/test_no_free_thread.py, `ACancelWaitsForTheRestOfItsRequest` and
  `WithoutAFreeThreadControlStatementsRunAndWorkIsCanceledOrTimesOut`.
