# 4611. An array that is first used in a `DISTINCT` aggregate takes the kind of a later use

- **Found by** the tester of the late fixes to SQL, a model. 0.3.0 has it too.
- **Shown:** `SELECT array_agg(DISTINCT a && $1) FROM t WHERE c = ANY($1)` with `{"ab "}` found the `char(4)` value `ab`, which PostgreSQL does not.
- **Cause,** from reading: the mark of the first use is refused there, and the plainer try (4554) marks only `ANY`.
- **Open,** and no fix was built. It would take a third way of marking, where the kinds should rather come from the binder itself.
- **Test:** the first case of `test_an_array_has_the_trailing_spaces_of_its_first_use`, which is expected to fail.
- **Since 0.5.0 it is** closed: an element that ends in a space gets `42P18` there. See [the rule for rare spellings](../rare-spellings.md).
