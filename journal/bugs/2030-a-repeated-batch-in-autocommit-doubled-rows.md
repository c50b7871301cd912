# 2030. The repeat of a batch in autocommit doubled rows

- **Found by** a reader of the journal, a model. It is the rest of bug 306.
- **Shown:** in JDBC's simple mode and psycopg2's `executemany`, each write of a batch is a transaction. The ID covered
  the first, and the repeat stored the others again.
- **Cause:** only a repeated part of 100 writes or more was taken for the start of a batch.
- **Fix:** bug 306 held that nothing tells this from a repeat that new writes follow. The repeat's bytes do not, but the
  first try's do. A batch is named by its request and the next write that was sent, even if that failed. Each later write
  carries that name and its try's, and the catalog takes them from one try only (`Batches`). Others get `25P01`. That
  holds also for a first try that its repeat has overtaken.
- **What failed:** waiting 100 ms for a next statement, which missed slow clients and those that await each answer. And
  naming a batch by its request alone: the fault tests' clients send new writes on both tries' connections, and were refused.
- **Rejected:** skipping the rest as repeats, since they may be a pool's next client's.
- **Cost:** a field of format 4, and a small record on each replica for a week, for each request that such a write followed.
- **Second fix:** a batch whose items were `BEGIN ... COMMIT`, or whose second write had a time in it, still doubled its rest. Now
  `BEGIN` ends a batch only if its transaction outlasts the message, and tries are of one batch if any of their next eight writes
  is the same. Each of those adds a record.
- **Limit:** a write that differs between the tries, and precedes all common ones, is a new write. Its bytes are those of a pool's
  next client, which must be committed. Earlier releases recorded nothing, so for their requests only the rule of 100 writes applies.
- **Test:** `test_only_one_try_goes_on_with_a_batch_outside_begin` and those after it, in
  tests/integration/sessions/test_request_ids.py; `OnlyOneTryGoesOnWithABatchForAWeek` for checkpoints.
