# 2560. One tiny term failed a whole report

- **Found by** the tester of the fixes to the dialect, a model.
- **Shown:** `round(sum(power(0.8, n)), 4)` over a year got `22003`, as did a sum of squared shares. No release has this.
- **Cause:** the first fix of [2074](2074-a-small-number-becomes-zero.md) checked each row, also where the zero could not show.
- **Fix:** only a comparison with zero is checked.
- **Test:** tests/dialect/cases/small_numbers.sql.
