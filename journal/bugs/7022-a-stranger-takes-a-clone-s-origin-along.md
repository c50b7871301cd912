# 7022: A clone took back its source's loads after another table had used the name

- **Found by** the tester of the checks, a model, with the model of writes.
- **How it showed.** The source was dropped, and another table took its name and was renamed away. After `UNDROP`, a changed clone
  replaced the changed source without `55000`.
- **Cause.** An origin followed the rename of any table that had its source's name.
- **Fix.** A drop makes the origin await that table's ID, and only its `UNDROP` lets the origin move again. A table that replaces the
  source gets an origin of its own. Writes that 0.5.0 logged keep their old rule, so a source that 0.5.0 dropped is still followed by name.
- **Deep lines.** A clone forgot all but eight origins in silence. It now keeps 64, and one more that stands for the rest. With that one, a
  changed clone replaces no table without `TRUNCATE`. Keeping all would take memory that grows with the square of a line's length.
- **Not mended.** A clone that 0.4.0 made has no origin, since no checkpoint tells it. An unchanged clone may go back, as a backup must.
- **Cost.** An origin takes 48 bytes in place of 32.
- **Tests.** `test_a_stranger_under_the_source_s_name_takes_no_origin_along`, `test_no_line_of_clones_is_too_long_to_count` and
  `test_random_names_are_refused_just_where_that_is_due` in test_published_clones.py. The models of writes, policies, pasts and feeds took
  any such refusal for right, and required none. They now share tests/support/clone_rule.py, which asks both.
