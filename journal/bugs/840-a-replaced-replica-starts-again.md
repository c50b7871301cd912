# 840. A replaced replica that starts again waits for no lease

- **Found by** the second reader of the read lease, a model, by reading.
- **Shown:** three replicas took over under their predecessors' addresses, and then lost the store. The predecessors started
  again without `--take-over`, on a side of the network that still routed those addresses to them, and committed. A read
  through the successors missed that commit.
- **Cause:** a start without the flag is a restart. It deletes the other process's witness, but does not wait for its lease.
- **Open.** It needs two live processes under each of a majority's addresses. By the design, the stale reads end when the
  successors next reach the store, or with their lease. The manual forbids such a start.
- **Considered:** waiting at every start that finds a witness. A crash leaves one too, so a power loss would cost 12 minutes.
- **Not tried:** keeping the witness's name in the replica's folder, and waiting only if the store has another. A replica with
  an empty or old disk would then wait too.
- **Test:** tests/integration/store/test_doubled_addresses.py is expected to fail.
