# 841. A take-over under the same addresses misses replicas that could never write

- **Found by** the second reader of the read lease, a model, by reading.
- **Shown:** three replicas started while the store refused their writes. Others, which could write, took over under the same
  addresses on another side of the network, and committed. A read through the first three missed that commit, although
  their lease of 4 s had been waited out.
- **Cause:** such a take-over ends a predecessor by deleting its witness, and leaves no notice. A replica that has no witness
  renews its short lease for as long as it finds no notice.
- **Fix:** [one holder for each taken address](../read-lease.md#one-holder-for-each-address). The take-over always leaves a
  placeholder, and a replica without a witness ends when its next renewal finds that.
- **Tests:** the scenario `meta-doubled-addresses`, and tests/integration/store/test_doubled_addresses.py.
