# 4470. Describe checked a sample as a percentile's fraction

- **Found by** the fixer of parameters, a model, from a lead of [4020](4020-describe-computed-a-function-from-samples.md). 0.3.0 has it too.
- **Shown:** with a driver that describes first, `percentile_cont(0.5 + $1::float8)` always failed with "can only take parameters in the range [0, 1]".
- **Cause:** parameters get their types by binding samples, and the sample 1 made the fraction 1.5.
- **Fix:** while samples are bound, no quantile checks its fraction's range (`zzzz-samples-may-be-any-fraction.patch`). The real value is checked as before.
- **Test:** two cases of `test_a_function_in_from_is_described_without_values` in tests/differential/test_sent_by_drivers.py.
