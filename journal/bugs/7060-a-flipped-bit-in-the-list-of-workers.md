# 7060. One flipped bit in the list of workers kept a cluster from starting

- **Found by** the tester of the record, a model.
- **Shown:** with a bit changed in a key of `run/workers.json`, `varve up` ended with a JSON library's message that named no file.
- **Cause:** only bad syntax counted as damage.
- **Fix:** `ReadJsonFile` also converts the content, and each failure is `XX001` with the path. The list is then made anew from the workers' locks and
  folders, also if its format looks newer.
- **Test:** `test_a_damaged_list_of_workers_is_made_anew` in tests/integration/failures/test_lost_node_files.py.
