# 840. A replaced replica that starts again waits for no lease

- **Found by** the second reader of the read lease, a model, by reading.
- **Shown:** three replicas took over under their predecessors' addresses, and then lost the store. The predecessors started
  again without `--take-over`, on a side of the network that still routed those addresses to them, and committed. A read
  through the successors missed that commit.
- **Cause:** a start without the flag is a restart. It deletes the other process's witness, but does not wait for its lease.
- **Fix:** [one holder for each taken address](../read-lease.md#one-holder-for-each-address). The predecessor finds the witness
  of another folder, and takes the address back with the same wait as a take-over.
- **Tests:** the scenario `meta-doubled-addresses`, and tests/integration/store/test_doubled_addresses.py, with the
  predecessors' own disks, empty ones, and ones that the successors had copied.
