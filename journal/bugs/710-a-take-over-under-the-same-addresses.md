# 710. A take-over under the same addresses waited for nothing

- **Found by** the author of the read lease, a model, by reading.
- **Shown:** in the simulator, cut-off replicas answered stale reads while successors with their addresses committed.
- **Cause:** a term that names a replica's addresses counted as its own, whatever its flags.
- **Fix:** with `--take-over`, it leaves a witness in place of its predecessor's, which ends that one's renewals. It joins once
  the term's longest lease is over and it has read the log again. Every take-over deletes the old witnesses after its wait, so a
  sibling that starts late does not repeat that.
- **Considered:** beginning a new term. Then one crash of a replica that still has the flag stops all for 12 minutes.
- **Limits:** a start without the flag is a restart, so an old replica must not start again under an address that another
  has taken. One that could never leave its witness, and still reads the store, is not noticed either. These became bugs
  840 and 841, which are fixed.
- **Tests:** the scenario `meta-same-addresses`, and tests/integration/store/test_take_over.py.
