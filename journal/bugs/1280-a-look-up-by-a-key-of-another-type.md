# 1280. A summary counted rows twice once a key that it looks up had another type

- **Found by** a model, by reading what a build takes for granted. It was never released.
- **Shown:** declare a summary that looks up `items.id` by an integer. Replace `items` with a table whose `id` is text, and has
  both `'7'` and `'007'`. After the next build, `SELECT count(*), sum(amount)` of the facts alone gave 82,581 rows for 80,000.
- **Cause:** the types of a look-up were judged only when it was declared. Later its key was tested for repeats in its own
  type, but the build's join cast it to the facts' type, in which two keys were equal.
- **Fix:** a look-up has a digest only while its two types compare without such a cast. Without one, a part is neither built
  nor read. Further look-ups needed nothing: they are tested for repeats through the very joins that a build uses.
- **Test:** `test_a_look_up_repeats_no_row_when_its_key_gets_another_type` in tests/integration/derived/test_summaries.py.
