# 125. A repeated `COPY` of other content succeeded and loaded nothing

- **Found by** the tester of suspects, a model.
- **Shown:** on the stand-in, an object of 32 MB was replaced by one of equal size, and the repeat under the same
  `request_id` counted as the same request.
- **Cause:** the digest has key, size and ETag, the stand-in listed no ETags, and an empty one was accepted.
- **Fix:** the stand-in gives ETags, made of an object's size and the time at which it was written, so its files keep
  their format. Where a store lists none, each object's is read from a one-byte GET; without any, the load is refused.
- **Cost:** a repeat of a large load that an earlier release committed on the stand-in gets `22023`, since nothing says
  which content that had. So does one after equal bytes were stored again.
- **Test:** `test_a_repeat_with_other_content_of_equal_size_is_refused` in
  tests/integration/loads/test_objects_of_loads_and_exports.py.
