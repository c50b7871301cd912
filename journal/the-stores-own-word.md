# Only the store's own word means full

## The problem

Replicas guessed that the store was full. A slot that was stuck for 2 s while reads were answered released the reserve, and eight failed writes of the
reserve in a row made it official. Each exception needed another guess:

- With 85% of writes throttled, the reserve went from 17 objects to 5, and writes got `53100` for 19 to 28 s after the throttling had ended.
- Writes of 6 s released it too ([4004](bugs/4004-slow-writes-are-taken-for-a-full-store.md)).
- While the eight trials ran, writers spent what was released (4620).
- A replica that may not write took its own refusals for a full store, and never noticed added room (4443).

The guess dated from bug 288: "stores have no common way to say full". That is true, but they have only a few ways.

## The rule

The client knows three answers to a write: taken, full, and anything else. Only "full", said of a slot or a seal, releases an object, and the next slot
says so at once. Anything else decides nothing. A replica whose look for room gets no answer lets the next one look, which ends 4443.

Gone are the count of refusals, the repeated attempts, the state "in doubt" that held slots back, and the checks of the read lease and of
slowness before a release. In `Reserve` and `StoreCalls`, 88 lines went and 139 came, since the store's answers must now be told apart and carried
there. So the code did not shrink.
`MayFreeRoom` went too: any commit now brings the round that starts its versions' ageing, which a `RESTORE` in the last shares had lacked.

**A wrong guess:** that MinIO says 507 when its disk is full. On a disk of 60 MB it also answered `500 InternalError`, with "no space left on
device" only in the message, and an `INSERT` got `57P03` after 30 s. No mock had shown that. The client now reads that message, and
`test_a_drop_frees_a_full_disk` runs against MinIO itself. Its code for a bucket's quota is tested only against a mock.

**The price:** a store that refuses in words which we do not know gets no help from the reserve. That fails closed, and added room mends it.

## Not chosen

- *A bucket of its own for the log.* It would delete the reserve, 685 lines, but take back the promise that `DROP` works in a single full bucket.
- *Asking with a trial write whenever a slot is stuck.* It needs no word from the slot's own write, but sends megabytes to a store that is
  throttling. Only a starting replica asks so, with one byte, since its first writes are made outside the state machine.

## The first slow write

A slot's first try was given up after 5 s, so a write of 6 s was never heard, and the store seemed away. It now gets 8 s, which still leaves time to
repeat a lost write within the commit's 10 s. Past that, a first slow write cannot be told from silence in time, and the manual says so.

## Expiry without the log

In the reserve's last shares no round is logged unless it frees files, so other versions stayed readable (3862). Now replicas tell coordinators the time since
the last round. Once that is two periods, reads go by a copy of the tables on which the round has been played. So all checks and messages stay in one place,
and a healthy cluster copies nothing. It took about 85 lines.

- *The coordinator's own clock* was not chosen. It runs while all replicas are stopped, and that time must not count.
- *The boot clocks in the last slot* count that time too, so they cannot replace the note of the idle time. If the store refuses the note, it now goes
  to the replica's folder (3961). Only the loss of that folder as well still puts expiry off.
- A longer retention can save a version that was refused in this way, until a round is logged. Nothing has been deleted by then.

## What is left

Bugs 288, 2149, 3942, 3960, 4003 and 4271 all say that a finite reserve can be used up. [docs/limits.md](../docs/limits.md#a-full-stores-reserve) states that once. Bugs 288 and
2149 stay a stated limit, since the entry of 2149 shows that no safe rule exists. The other four are known issues again. Their tests are expected to
fail at the refusal, and still check that added room ends it.
