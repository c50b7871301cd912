# 2151. Idle portals took a coordinator to twice its memory flag

- **Found** by a reader of the journal, a model: six connections with 95 portals of 1 MB each held 565 MB under a flag of
  256 MB.
- **Cause:** portals were bounded only for each connection.
- **Fix:** a named portal or cursor takes a share of the same bound as named statements, for its parameters and for its
  statement's tree if that has none (src/pgwire/keeping.cpp).
- **It caused** [bug 2580](2580-cursors-were-refused-on-an-idle-coordinator.md), which changed how trees count.
- **Test:** `test_idle_cursors_share_one_bound` in tests/integration/limits/test_prepared_memory.py.
- **Cost:** past an eighth of the memory, a portal or cursor gets `53200`.
