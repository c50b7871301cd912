# 435. Two untyped numbers were compared as text

- **Found by** the tester of the parameters' fixes, a model. It came from the fix of bug 402.
- **Shown:** `CASE WHEN $1 >= $2 THEN $1 * $3 ELSE $1 END` with 100, 50 and 0.9 stored 100.
- **Cause:** a guessed number was taken back wherever the statement still bound with text, and two texts compare.
- **Fix:** a parameter that is compared or computed with keeps the guess, as at 6ad3da6. A first form kept it for all but
  functions' arguments, which gave bugs 454 and 461.
- **Test:** `test_answers` in tests/integration/sessions/test_parameters_together.py.
