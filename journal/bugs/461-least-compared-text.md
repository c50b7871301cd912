# 461. `least` compared untyped numbers as text

- **Found by** a tester of the last fixes, a model. It is the rest of bug 435.
- **Shown:** `least($1, $2), abs(least($3, $2))` gave 10 for 10 and 9.
- **Cause:** every function's argument counted as safe for text.
- **Fix and test:** those of bug 454.
