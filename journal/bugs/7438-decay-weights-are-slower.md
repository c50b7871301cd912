# 7438. Ordinary decay weights are several times slower (open)

- **Found by** the tester of SQL, a model, before any release had it.
- **Shown:** on 1.2 million rows with no weight under 2e-4, `sum(price * power(0.5, age / 30.0))` took 197 ms against 32 in 0.5.0, a top ten 116 against 20,
  and a filter 90 against 22.
- **Cause:** the fix of [7064](7064-small-powers-lose-their-digits.md) computes its estimates row by row, whatever the values.
- **Not tried:** leaving them out where statistics rule out a small power. The estimates are added before the plan has statistics. They stay, since 0.5.0 gave wrong means.
- **Test:** tests/dialect/test_weight_plans.py is expected to fail.
