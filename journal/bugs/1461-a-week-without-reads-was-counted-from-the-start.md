# 1461. A week without reads was counted from the coordinator's start

- **Found** by reading. A coordinator that had been up for a week took any table that it had not sampled for abandoned. So a new
  clone, or a table after `UNDROP`, lost its inherited derived files at once. One that restarted weekly never dropped any.
- **Fix:** the week counts from the table's last pooled sample, or else from when it was first asked about.
- **Test:** none, since it takes a week of a monotonic clock.
