# A CI that fails only for bugs

## The problem

CI refused two of four submissions, and its output was cut before the errors. A review repeated the failing tests on crowded cores. Three causes were bugs of the product
(7010, 7014 and 7027), and four were in the tests.

| Test | Mistake | Mended by |
|---|---|---|
| `test_random_writes.py` | It read the history before a last compaction | Reading it again after the last read |
| `test_full_store.py` | Nine tests set their quota before the reserve existed | One wait, in `Quota` |
| `test_aimed.py` | Its first upload could meet the store's injected errors | Repeating that upload |
| The aimed checker | It left out an update of unknown outcome | A `request_id`, and repeats. Each error is still a breach |
| `test_bench.py`, found later | After growth, its storm killed a worker that the supervisor had just ended to size it anew. That is by reading, since the logs were gone | Striking the next owner that runs |
| `test_choices.py`, found later | Two kinds of traffic raced for the first order. If the worse key won, the better rightly replaced it. That too is by reading | Letting each key come first in turn. The worse one was not replaced in three runs of 150 s, so that is allowed but not required |

## Cores

Nodes size their pools by the cores that they see. A suite saw 16 or 32 in CI, by the lane that happened to take it, and 4 or 8 where it was written.

| Option | Verdict |
|---|---|
| Four cores of its own for each suite | Not built. Most suites mostly wait, so the run would take about twice as long |
| **Eight fixed cores, shared by two fault tests or four others** | Chosen. Each suite sees the same machine in every run, and no fault test has a busy side lane beside it |

Eight cores hide what only many threads bring about, as they would have hidden 7014. A test of such a thing must ask for its threads itself.

## The output

The last lines of `make test` now name each failed test with its first error, uncut, and each stall of over a second during its suite.
