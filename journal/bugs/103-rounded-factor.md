# 103. An untyped factor was rounded to an integer

- **Found by** the tester of clients, a model.
- **Shown:** `cents * $1` stored 0 for 0.4.
- **Cause:** the parameter was bound as a string literal, and only a list of operators kept a literal's digits.
- **Fix:** duckdb/patches/written-values-stay-exact.patch settles the type where any function is chosen. A literal that
  would go to an exact number becomes the number that it spells. The crossed test then found more of the kind, now
  mended too: `BIGNUM` beside a fraction, the default of `lead`, `list = ['1.5']`, and fractions in nested literals.
- **Test:** tests/integration/sessions/test_values_crossed.py; `exactValues` in tests/clients/node_checks.js.
- **Cost:** a fraction in quotes where a function needs an integer is now an error.
