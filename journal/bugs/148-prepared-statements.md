# 148. Idle prepared statements overfilled the coordinator

- **Found by** the testers of overload and of clients, models.
- **Shown:** 924 MB at a flag of 512 MB, and `53200` for every other session.
- **Cause:** a statement was counted by its text, kept a tree of 30 times that, and was limited only for each connection.
- **Fix:** all connections together keep named statements' trees in a sixteenth of the memory. Other statements keep
  their text, and are parsed again when they are used. Texts may take an eighth; then a connection that keeps over
  256 KB gets `53200` for more, and the others may go on to half as much again.
- **Test:** tests/integration/limits/test_prepared_memory.py.
- **Cost:** one more parse for each use of a statement that found no room.
- **Not covered:** a connection's one unnamed statement, and its open portals, are limited only for each connection.
