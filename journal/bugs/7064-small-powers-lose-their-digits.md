# 7064. Small powers lost their digits, so weighted means were wrong

- **Found by** the reader of the journal, a model.
- **Shown:** with ages of 45 to 47, `sum(exp(-age) * price) / sum(exp(-age))` was 1.250 for 1.515. `exp(-age - 1) > 0` dropped rows.
- **Cause:** each power is rounded to 20 places, and later operators did not know that it had lost its digits.
- **Fix:** `faint_numbers.h` computes a float estimate beside whatever follows from a power. Quotients, products, roots, logarithms, casts to floats,
  comparisons and sorts use it where the decimal is under 1e-8 and differs from it. Keys followed in [7436](7436-an-old-row-refuses-a-weight-as-a-key.md).
  See [the design](../numbers-beyond-decimals.md).
- **What failed on the way:** the test for a faint key casts the key to a float, and that cast was itself replaced by the estimate, so the two
  always agreed. And the estimate of `nullif(sum(w), 0)` copied the comparison before that was mended.
- **Cost:** on 500,000 rows and a busy machine, a weighted mean took 377 to 440 ms against 143 to 242 in 0.5.0, a sum of `price / power(1.05, age)` 304 to 406
  against 282 to 292, and a top five by `exp(-age)` 90 to 128 against 14 to 17. A plain `sum(exp(-age))` is unchanged. On four rows, the mean took 10 ms against 7.
- **Still open:** [7320](7320-some-small-numbers-still-lose-digits.md).
- **Test:** tests/dialect/cases/faint_numbers.sql.
