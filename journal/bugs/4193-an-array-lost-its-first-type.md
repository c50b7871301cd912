# 4193. An untyped array did not keep the kind of text of its first use

- **Found by** the checker of plans, a model, while trying the fix of [4192](4192-a-long-array-missed-its-char-rows.md).
- **Shown:** `$1::text[] IS NULL OR code = ANY($1)` with `{"ab "}` found the `char(5)` value `ab`, which PostgreSQL does not. So it did after
  `texts && $1`. After `$1::bpchar[]`, the space still counted beside a `text`.
- **Cause:** only a first use in `ANY` or `ALL` gave an array its kind. After any other, each bare `ANY` read the elements as literals.
- **Fix:** `KindsOfElements` asks each use in PostgreSQL's order until one tells: a cast, the operand of `ANY`, or the other operands of a call,
  comparison or choice. The signature keeps the answer, so describing and running agree.
- **Failed first:** reading a cast's type from the bound plan took `unnest($1::char(5)[])` for text, since the rules move that type to the
  element. Such casts are now noted before the rules run.
- **Test:** `test_an_untyped_array_keeps_the_type_of_its_first_use` in tests/differential/test_declared_parameters.py.
