# 2111. bit_position missed a match after a partial one

- **Found** by the tester who tried other systems' public bug reports, a model.
- **Cause:** the search did not go back after a partial match.
- **Fix:** `bit-position-after-a-partial-match.patch` leaves the search to `memmem`, on the bits as text.
- **Test:** "bits are found where a partial match began before them" in `tests/answers/patterns.sql`, which fails on 0.3.0.
- **Cost:** a byte for each bit while it searches.
