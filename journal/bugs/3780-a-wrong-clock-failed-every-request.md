# 3780. A node whose clock was an hour off could not use the store

- **Found by** a tester, a model, as a lead: such a coordinator failed its writes. The fixer of nodes, a model, repeated it.
- **Cause:** a store refuses a signature whose time is over 15 minutes from its own. The client took that for a passing fault, and
  signed each further try by the same clock.
- **Fix:** that refusal has the store's time, and the client signs by it from then on.
- **Cost:** none while the clocks agree. `now()` still gives the coordinator's own time.
- **Test:** tests/integration/store/test_store_clock.py.
