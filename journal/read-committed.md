# READ COMMITTED

## The problem

Every level read one version, though a client had asked for another. A psycopg connection without autocommit counted no
rows again after another session's insert. One version stays the default, since a report's figures must agree.

## Options

- **Move the transaction's snapshot before each statement.** Its noted reads, savepoints and cursors would each need a rule for
  the move, and an idle transaction would keep a pin that it no longer needs. Not built.
- **Move it also after a write.** The staged changes would have to be applied to each newer version, and could conflict in the
  middle of a transaction. Not built.
- **Keep no snapshot until the first write.** Chosen. Until then each statement takes the path of a statement outside
  `BEGIN`, which already pins for its own cursor, sees revocations and notes no reads. The rule is one condition, in
  `SessionState::BeginReading`.

Two things needed more. A portal that is bound but not run had relied on the transaction's snapshot, so it is now planned when its
Bind is answered. And `ROLLBACK TO` must not take the level back, since versions have been read by it.

PostgreSQL refuses any change of the level after the first query. Varve allows a late `READ COMMITTED`, since that is no change
there, and so programs may send it at any time.
