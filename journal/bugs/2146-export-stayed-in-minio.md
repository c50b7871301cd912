# 2146. A failed partitioned export stayed in MinIO

- **Found by** the tester of outside formats, a model. MinIO refused a long folder name, the error took 30 s, and the
  earlier parts stayed.
- **Cause:** it refused to delete that name too, and every unknown code was taken for a passing fault.
- **Fix:** only codes that are known to pass are tried again, and a refused key holds up the removal only if it exists.
- **Test:** `test_a_name_that_the_store_refuses_even_to_delete_holds_up_nothing` in
  tests/integration/loads/test_objects_of_loads_and_exports.py.
