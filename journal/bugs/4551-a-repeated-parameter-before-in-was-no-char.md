# 4551. A repeated parameter before `IN` was no `bpchar`

- **Found by** the tester of the fixes to SQL, a model. No release has it.
- **Shown:** `$1 NOT IN ((SELECT min(c) ...), (SELECT max(c) ...)) AND $1 <> ''` with `'ab  '` missed the `char(4)` `ab`.
- **Cause:** the fix of [4330](4330-a-char-subquery-in-a-list-trims-a-varchar.md) trimmed the operand by another call than the one by which a parameter's
  first use is known to be beside a `char`.
- **Fix:** one function makes that call for both.
- **Test:** `test_a_repeated_parameter_before_a_list_of_chars_is_a_char` in tests/dialect/test_text_lengths.py.
