# 7362: A silent first peer stalls a pull (open)

- **Found by** the developer of [the pull's windows](../pulling-from-busy-peers.md#what-it-gave), a model.
- **Harm.** A new worker copies nothing for 2 to 6 s. Then it gives that peer up, and goes on.
- **Cause.** The window for a peer and that for the own link start at the same size, so the first peer's batches fill both.
- **Tried.** No fix.
- **Test.** None. The peer must fall silent between its listing and its first batch, and a test of the program cannot aim a pause at that moment.
  The result differs only in time. A case in tests/unit/worker/handover_test.cpp could show it without a clock, and has not been written.
