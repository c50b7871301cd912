# 3401. A doubt from before the upgrade never ended

- **Found by** the tester of the fixes to loads and repeats, a model.
- **Shown:** a rebuild by two loads that had run under 0.3.0 got `55000` again after each remedy. It was never released.
- **Cause:** since bugs 2952 and 2954, every earlier table must prove the order, which that release's entries cannot.
- **Fix:** they do not count once a later table has proved it.
- **Cost:** the first such rebuild is still refused, since 0.3.0 recorded a mark just as a load.
- **Test:** `test_a_table_that_left_its_name_before_the_upgrade_is_an_earlier_table` in
  tests/stored_formats/test_old_requests.py.
