# 3440. Dividing a long match among groups can take quadratic time

- **Found by** the tester of the dialect's fixes, a model. The fix of bug 3284 brought it.
- **Shown:** `regexp_match('x=' || tail, '(.*)(=|:)(.*)')` took 0.66 s for 21 KB, where 0.3.0 took 0.003 s, and over 15 s for
  60 KB. It can be cancelled. `'^(\w+,?)*$'` took 5.7 s for 60 KB.
- **Cause:** RE2 was asked anew for each place at which a part might end.
- **First fix:** it asked only what follows, which mostly fails at once. `(.*)([^.]*\.|:)(.*)` still took over 5 s for 60 KB.
- **Fix:** one pass from the end, over RE2's backward program, gives the preferred match of a part at every place
  (`backward_scan.h`). A sequence needs two for each part, and a repetition one. That case takes 0.03 s, and 0.02 s in 0.3.0.
- **Failed first:** with those passes alone, 100,000 short texts took 0.5 to 2.4 s instead of 0.1 to 0.2 s. So a sequence first
  lets each part take all that it can, which brought them to 0.1 s.
- **Cost:** `(.*)(=|:)(.*)` takes 0.39 s for 900 KB instead of 0.18 s. A repetition holds 4 bytes for each byte of its match.
- **Test:** the last three in tests/dialect/test_regex_groups.py. 5,000 more random patterns, with anchors and flags, agreed with
  PostgreSQL.
