# 168. A node on a copy of a running store joined, and lost writes

- **Found by** the tester of the operator's tools, a model.
- **Shown:** An acknowledged `INSERT` put its file into the copy.
- **Cause:** The first fix of bug 2 took a replica's witness for proof, and any copy made since that replica started has
  it.
- **Fix:** The node also leaves a probe in its store, which the replica must find in its own.
- **Cost:** A node that starts, or meets a new replica process, needs one PUT and one DELETE for each replica.
- **Test:** `test_a_copy_of_a_running_store_is_another_store` in tests/integration/store/test_one_store.py.
