# 841. A take-over under the same addresses misses replicas that could never write

- **Found by** the second reader of the read lease, a model, by reading.
- **Shown:** three replicas started while the store refused their writes. Others, which could write, took over under the same
  addresses on another side of the network, and committed. A read through the first three missed that commit, although
  their lease of 4 s had been waited out.
- **Cause:** such a take-over ends a predecessor by deleting its witness, and leaves no notice. A replica that has no witness
  renews its short lease for as long as it finds no notice.
- **Open.** It needs two live processes under each of a majority's addresses, and a store that only one side can write to. The
  manual says to stop the old replicas first.
- **Considered:** no lease without a witness, which ends reads after a restart on a full store; and a new term, as in bug 710.
- **Not tried:** letting such a replica renew only while the store lacks the slot after its last.
- **Test:** tests/integration/store/test_doubled_addresses.py is expected to fail.
