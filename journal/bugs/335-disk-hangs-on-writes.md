# 335. A worker's disk that hung only on writes stalled the warehouse

- **Found by** the tester who recorded clients' requests, a model. It is the rest of bug 164.
- **Shown:** with one of two hosts' file systems frozen, warm reads and an `UPDATE` waited until their timeout of 30 s.
- **Cause:** the worker's probe only read. Its threads piled up in creating files, and it kept getting units.
- **Fix:** a second probe writes. Once that has been silent for 5 s and a thread has been in one unit for 2 s, the worker
  is stalled until the write ends. The slowest statement of the tester's script then took 5.1 s.
- **Not chosen:** stalling on the probe alone, which would stop the warm reads of a single host during each snapshot.
  Writing past the page cache, which a busy disk delays more than the worker's own writes.
- **Cost:** a thread, and two small writes a second. If all workers' disks are frozen, a write also holds up reads.
- **Test:** `test_the_others_answer_for_a_worker_whose_disk_hangs` in tests/integration/cluster/test_node_folders.py. Only root can
  freeze a file system, so it makes every file hang but that of the probe of reads.
