# 3440. Dividing a long match among groups can take quadratic time

- **Found by** the tester of the dialect's fixes, a model. The fix of bug 3284 brought it.
- **Shown:** `regexp_match('x=' || tail, '(.*)(=|:)(.*)')` took 0.66 s for 21 KB, where 0.3.0 took 0.003 s, and over 15 s for
  60 KB. It can be cancelled. `'^(\w+,?)*$'` took 5.7 s for 60 KB.
- **Cause,** from the code: `EndOfPart` finds the longest match anew for each step back, and `LastTime` matches all of the rest
  for each repetition (`compiled_regex.cpp`).
- **Fix:** it steps back by asking only what follows, which mostly fails at once. A repetition first tries its longest matches.
- **Remains:** a pattern whose rest reads far before it fails can still take quadratic time. One backward pass was not tried.
- **Test:** `test_a_long_match_is_not_read_again_for_each_character`.
