# 2017. A tenth of the queries were refused after a restart: not reproduced

- **Found by:** the figures of 0.3.0, on 200 million lines.
- **Tried:** 12 million lines on three cores, restarted once Varve had sorted the table and built 17 derived files. An
  open loop of 80 queries a second then ran for 210 s, with writes and a killed worker. None of 16,691 was refused, the
  700 answers that were computed anew agreed, and no chosen file was dropped.
- **A trap:** a second run of `bench.retail` restores the tables to their loaded version, which undoes the sort, and so
  measures more than a restart. This trial gave it the sorted version.
- **Open:** the cause at the larger size. No test shows it, since no smaller case is known to fail, and that one takes 200 million rows and an open
  loop at the machine's capacity.
- **Its second half repeats.** With an `UPDATE` of a dimension of 300,000 rows every 0.2 s, a summary of 3 million rows served
  only the first of about 50 plans, in each of three runs. It served again within 0.4 s of the last change. A part is built
  for one version of the dimension, and is outdated when it commits. That half has been mended since, as a change now brings its summary's step.
  tests/integration/derived/test_changing_dimension.py shows it.
