# 435. Two untyped numbers were compared as text

- **Found by** the tester of the parameters' fixes, a model. It came from the fix of bug 402.
- **Shown:** `CASE WHEN $1 >= $2 THEN $1 * $3 ELSE $1 END` with 100, 50 and 0.9 stored 100.
- **Cause:** a guessed number was taken back wherever the statement still bound with text, and two texts compare.
- **Fix:** only a parameter whose every use is a function's argument, or in `||`, goes back to text. The others keep the
  guess, as at 6ad3da6.
- **Test:** `test_answers` in tests/integration/test_parameters_together.py.
