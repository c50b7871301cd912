# 2017. A tenth of the queries were refused after a restart: not reproduced

- **Found by:** the figures of 0.3.0, on 200 million lines.
- **Tried:** 12 million lines on three cores, restarted once Varve had sorted the table and built 17 derived files. An
  open loop of 80 queries a second then ran for 210 s, with writes and a killed worker. None of 16,691 was refused, the
  700 answers that were computed anew agreed, and no chosen file was dropped.
- **A trap:** a second run of `bench.retail` restores the tables to their loaded version, which undoes the sort, and so
  measures more than a restart. This trial gave it the sorted version.
- **Open:** the cause at the larger size, and whether upkeep catches up with a large dimension that keeps changing. No
  test shows either.
