# 2123. `ONLY_NEW` skipped the new rows of an overwritten object

- **Found by** the tester of loads from the store, a model. The load succeeded, with only a notice.
- **Cause:** the record knew only an object's size and ETag. A producer's repeat can change the ETag alone, and an error
  for that would have stopped the feed.
- **Fix:** an entry also has 24 bits of the content's hash, in the high bits of its version. An object with another ETag
  is read: the same content renews its entry, and any other gives `55000`.
- **Wrong guess:** that the table's fingerprints could tell the same content. They stay with the table's ID, so a clone
  or replacement lacks them.
- **Cost:** entries of `MARK_LOADED` have no hash, so any new ETag stops the feed until it is marked.
- **Test:** `test_an_object_that_was_overwritten_with_other_content_fails_the_load` in
  tests/integration/loads/test_only_new.py.
