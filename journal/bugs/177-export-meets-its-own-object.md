# 177. A lone export took its own object for a rival's

- **Found by** the tester of loads and answers, a model.
- **Shown:** At a store error rate of 0.005, 11 of 6,000 exports got `58P02`, and their rows stayed.
- **Cause:** The fix of bug 124 compared an existing object with its own only after a retry. libcurl also sends a
  request again by itself, when a kept connection closes without a reply.
- **Fix:** The client counts each sending.
- **Test:** `test_an_export_knows_its_own_object_after_a_lost_reply` in
  tests/integration/loads/test_objects_of_loads_and_exports.py.
