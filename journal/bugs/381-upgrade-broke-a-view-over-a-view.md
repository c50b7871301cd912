# 381. The upgrade broke a view over a view

- **Found by** a tester, a model. It came from the fix of [bug 353](353-view-spread-another-views-struct.md).
- **Shown:** an earlier release's view with `unnest` got `42703` or `42000`, if a struct under its inner view had gained a
  field between the creation of the two.
- **Cause:** the inner view's fields were compared with the types that it lists, which are those of its creation.
- **Fix:** an inner view of an earlier release checks its own sources against the upgrade instead, if it gives a struct.
  Dropping the check would have brought back bug 353.
- **Cost:** the outer view is also refused after a change to a struct from which such an inner view only picks fields. An
  inner view that is replaced after the upgrade is still compared with the listed types. Replacing the outer view mends both.
- **Test:** `test_a_view_over_a_view_keeps_the_fields_of_the_upgrade`, on a new sample from 6ad3da6.
