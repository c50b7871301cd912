# 4612. An array parameter of `char(n)` keeps its spaces as keys of `?|`

- **Found by** the tester of the late fixes to SQL, a model. 0.3.0 has it too.
- **Shown:** in `SELECT c = ANY($1), j ?| $1` with `{"ab "}`, PostgreSQL finds the key `ab`, and Varve does not.
- **Cause,** from reading: the parameter is a `bpchar[]`, which PostgreSQL trims as it casts it to `text[]`. Varve's `?|` takes the elements as they are.
- **Open,** and no fix was tried.
- **Test:** the second case of `test_an_array_has_the_trailing_spaces_of_its_first_use`, which is expected to fail.
- **Since 0.5.0 it is** fixed: the keys of `jsonb`'s operators lose their padding. See [the rule for rare spellings](../rare-spellings.md).
