# `make bench` could not run the retail workload

- **Found by** the lead, a model, on measuring what the fixes cost.
- **Shown:** `make bench ARGS=retail` ended with `No module named 'numpy'`, in 0.3.0 too.
- **Cause:** the workload imports the oracle of separate hosts, which needs NumPy. The tests run it in their own environment,
  which has that, and bench/environment.txt did not list it.
- **Fix:** it lists it.
- **Test:** `test_the_benchmarks_environment_has_what_they_import` in tests/integration/cluster/test_bench.py.
