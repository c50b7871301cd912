# 2525. In a full store, a replacement passed for a drop, and UNDROP was refused

- **Found** by the tester of the fix of 2148, a model: 241 replacements of a view used up the reserve (2525), and a mistaken
  `DROP` could not be undone while its retention ran on (2526, which that fix had caused).
- **Cause:** a write went on if any of its operations might free room, and a replacement holds a drop. `UNDROP` was not on
  the list.
- **Fix:** every operation must be on the list, which now has `UNDROP`. The error names the steps in the order that frees
  room: first the retention, then the drop.
- **Test:** `test_only_what_frees_room_or_guards_access_is_written_to_a_full_store`.
- **Cost:** none.
