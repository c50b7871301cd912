# 7302. A tag that was made just before an outage does not age during it

- **Found by** the developer of the fix of bug 7125, a model.
- **Shown:** the script of bug 7125 stops the store just after `CREATE TAG`, and the tag still served 12 s after its
  end. By reading, the same holds for a version that was replaced then.
- **Cause:** an age is counted from the first round after the commit, and that round is the overdue one. So it concerns
  what commits in the last `--gc-interval` before the store goes away.
- **Open:** nothing was built. A coordinator could date such a commit by the replicas' first report after it. But the
  logged round would then date it later, and a tag that had ended would come back. The fix needs the commit's own place
  on the log's clock, which is a new rule of the log.
- **Test:** `ATagThatWasMadeAfterTheLastRoundEndsOnTimeToo` in tests/unit/catalog/late_reads_test.cpp, which is expected
  to fail.
