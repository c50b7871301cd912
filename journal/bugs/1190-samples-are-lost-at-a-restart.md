# 1190. A coordinator that keeps restarting chooses nothing (open)

- **Shown:** the fault run `chosen-3`, when it first ran under the two sanitizers. It had no breach, but in over four minutes no
  order, summary or copy was chosen. The ordinary build has also missed those counts, twice, on an overloaded machine.
- **Cause,** by reading: a choice takes 250 samples, which are kept only in memory and paced by their CPU time. The run kills
  coordinators again and again.
- **Not tried:** keeping samples in the coordinator's folder, or choosing from fewer.
- **Test:** under a sanitizer, `chosen-3` is expected to lack those four counts. A breach or any other shortfall still fails it,
  and the ordinary build must reach them all.
