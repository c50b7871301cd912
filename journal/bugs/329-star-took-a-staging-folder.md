# 329. `varve load dir/*` took a job's staging folder

- **Found by** a developer, a model. It came from the fix of bug 272.
- **Shown:** `dir/*` loaded the rows of `dir/_staging`. `_temporary` itself was passed over, but `dir/*/*` and
  `dir/**/*.csv` loaded its attempts, as they always had.
- **Cause:** a program cannot see whether its arguments were typed or found by the shell, and took them all as meant.
- **Fix:** if the arguments hold all that `*` or `*/` would find beside such a folder, the load is refused and names
  both ways out. One without data files is passed over, and so are paths through `_temporary/0` and its like.
- **Rejected:** a longer list of staging names. It would skip a user's `_tmp_sales` silently, which was bug 272.
- **Test:** the two after `test_a_named_folder_is_loaded_unless_it_is_a_job_s` in tests/integration/loads/test_load_values.py.
