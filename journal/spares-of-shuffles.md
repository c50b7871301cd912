# Spares of shuffled rows

**Problem.** A lost output discarded every stage downstream ([why](shuffle-runtime.md#what-runs-again)). With two kills in each
calm running time, a query of four shuffles on six workers had not ended after eight times that.

| Option | Why |
|---|---|
| Prove that a stage is deterministic, and keep what is downstream | Still a wrong answer if the proof is wrong |
| Copy finished stages to the store | It survives any loss. But it needs collection, a second way of reading, and requests of a few KB for each partition and segment |
| **Copy each output to another host's disk as it is accepted** | Chosen. A drain already copies outputs and tells running readers, so a spare is a move whose second half waits for a loss |

Only the last was built. A stage gets spares once its query is 2 s old and has worked a second for each 8 MB of that stage, or
whatever its size for ten minutes after any loss. Light shapes get none. Spares have their own room on disk, half that of
shuffles, so they never fail a query. Two losses within one copying time still discard what is downstream.

**My wrong guess.** I first stopped renewing the spares of a stage whose readers had all ended. Seed 422 of `shuffle-losses`
added a reader later, as the planner does for a CTE, after two losses.

**Not simulated:** a reader that waits on a paused holder and turns to the spare. `test_spares_outlive_one_loss_after_another` has it.

The older fault tests tell by `units_redone` that they met a loss. They now set `shuffle_spares = never`, as the older
scenarios of the simulator do, so they check what they did before.

**Measured,** once: `lost-workers-starve-a-long-query.py` took 8.4 s, against 5.3 calm. What spares cost a calm query was not measured. Both fault
harnesses ask for them in a third of their reads, but do not count how often one took an original's place.
