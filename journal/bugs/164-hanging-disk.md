# 164. A worker's hanging disk hung queries

- **Found by** a tester of faults, a model.
- **Shown:** with two of four workers' disks hanging, every client hung until its timeout.
- **Cause:** the workers' heartbeats went on, and hedges passed the units between the two.
- **Fix:** a worker reads a small file past the page cache twice a second. After about 2.5 s without an answer it
  reports that it is stalled, and coordinators treat it as silent until it reports otherwise.
- **Test:** `test_the_others_answer_for_a_worker_whose_disk_hangs` in tests/integration/cluster/test_node_folders.py, which
  makes opens hang with leases.
- **Rejected:** failing its scans. A warehouse's only worker on a busy disk would then fail queries that can wait.
- **Not covered** at first: a disk that still reads but hangs on writes, which became bug 335.
