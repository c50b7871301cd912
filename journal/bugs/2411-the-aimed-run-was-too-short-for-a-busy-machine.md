# 2411. The aimed run was too short for a busy machine

- **Found** by a developer, a model, on three cores beside a load of 50: no breach, but no sort by periods.
- **Cause:** the run lasted 12 s, however little the machine got done in them, and then required thirteen paths.
- **Fix:** after those 12 s, its clients and its faults go on until each path was met, for at most 100 s. The test's demands
  and its seed are unchanged.
- **Test:** `test_aimed_faults_break_no_promise`.
- **Cost:** none on a machine that was fast enough.
