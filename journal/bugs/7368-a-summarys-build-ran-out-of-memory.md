# 7368: A summary's build ran out of memory beside a sort (open, not reproduced)

- **Found by** a benchmark, once, on workers of under 1 GB. Queries read rows until a later try succeeded.
- **Cause.** Probably a hurried scan, which did not wait for room while a sorted copy was built.
- **Tried.** [That was mended](../building-first.md#lack-of-memory), but the failure could not be brought about before the change or after it,
  on workers of 500 and 550 MB.
- **Test.** None. No input is known that fails, so a test would pass with or without the fix.
