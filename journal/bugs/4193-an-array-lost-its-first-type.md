# 4193. An untyped array does not keep the kind of text of its first use: open

- **Found by** the checker of plans, a model, while trying the fix of [4192](4192-a-long-array-missed-its-char-rows.md).
- **Shown:** `$1::text[] IS NULL OR code = ANY($1)` with `{"ab "}` finds the `char(5)` value `ab`, which PostgreSQL does not. So it does after
  `texts && $1`. After `$1::bpchar[]`, the space still counts beside a `text`.
- **Cause:** only a first use in `ANY` or `ALL` gives an array its kind. After any other, each bare `ANY` reads the elements as literals.
- **Since 4192** that also holds for over 10,000 elements, and for comparisons other than `= ANY` and `<> ALL`. Those were always text, and so right
  after a first use as text. The fix was kept, since the old bug deleted rows on plainer use.
- **Tried:** marking any first use, as for a single text. That mended plain casts, but took `unnest($1::char(5)[])` for text and lost its rows, and
  still missed `&&`. It was taken out.
- **Test:** three cases of `test_an_untyped_array_keeps_the_type_of_its_first_use` in tests/differential/test_declared_parameters.py are expected to fail.
