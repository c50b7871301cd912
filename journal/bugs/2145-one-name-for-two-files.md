# 2145. `varve load` gave different files one name

- **Found by** the tester of loads and exports, a model. north/sales.csv and south/sales.csv were both `sales.csv` in
  the rejects and in `FILENAME_COLUMN`.
- **Cause:** only a path's last part was sent.
- **Fix:** a name starts at the folder that holds all the arguments. A single file keeps its bare name, on which
  programs may rely.
- **Test:** `test_files_of_one_load_have_different_names` in tests/integration/loads/test_doubtful_input.py.
