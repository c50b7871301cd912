# 7373: Keys are accepted and not enforced (open)

- **Found by** the manual's checker, a model, among [its caveats](../caveats-of-the-manual.md).
- **How it showed.** A table with a `PRIMARY KEY` takes two rows with the same key. A program that relies on PostgreSQL's error gets doubled rows.
- **Cause.** Keys are only recorded, by design, so that tools can create and list them.
- **Tried.** No fix. Enforcing them needs a look-up for each write, and a conflict between concurrent loads. Refusing them would stop those tools.
- **Test.** `test_a_primary_key_holds_or_is_refused` in tests/differential/test_caveats.py passes on PostgreSQL, and is expected to fail on Varve.
