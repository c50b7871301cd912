# 7067. A negated parameter kept the fraction of an integer division

- **Found by** the tester of clients, a model.
- **Shown:** `qty / -$1` with 7 and the untyped 2 gave -3.5. `$2 / $1` and `qty / ($1 + $2)` did the like.
- **Cause:** an operator with no typed operand made its parameter a plain `numeric`.
- **Fix:** if all operands of an arithmetic operator are open, each is read as written.
- **What failed on the way:** the first rule asked for untyped operands only, and so missed the second of two parameters.
- **Test:** `test_an_untyped_number_acts_as_written_even_once_it_is_described` in tests/dialect/test_open_numbers.py.
