# 126. `COPY` committed a mix of an object's old and new content

- **Found by** the tester of suspects, a model.
- **Shown:** one replacement of equal size during the load gave 368,730 old rows and 631,270 new ones.
- **Cause:** ranges were read without a condition, and the only guard compared two listings, which on the stand-in had
  only sizes.
- **Fix:** each range is read with `If-Match` on the listed ETag, and the reply's ETag is compared too. That also covers
  an object that is replaced and put back, so the second listing is gone. A worker reports the change as its result: as
  an error it would have counted against the worker's health.
- **Test:** `test_an_object_that_is_replaced_meanwhile_is_not_loaded` in
  tests/integration/loads/test_objects_of_loads_and_exports.py.
