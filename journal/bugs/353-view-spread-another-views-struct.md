# 353. A view that spread another view's struct mixed up its fields

- **Found by** the tester of the core, a model. It is the rest of bugs 86 and 231.
- **Shown:** after the table under both was replaced with the fields in another order, two columns swapped their values.
- **Cause:** the fields were compared with the types that the inner view lists, which are those of its creation.
- **Fix:** they are recorded, and compared, as the inner view is bound. A struct that has changed stands in with its old
  type, so that no later column moves. A query that needs it gets `42703`.
- **Test:** `test_other_fields_are_not_spread_through_a_view` in tests/integration/queries/test_view_meaning.py.
