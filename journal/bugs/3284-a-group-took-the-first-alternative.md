# 3284 and 3285. A regular expression's group took the first alternative that fitted

- **Found by** the tester of clients, a model. 0.3.0 has both.
- **Shown:** `regexp_match('Mrs Smith', '^(Mr|Mrs)\s*(.*)$')` gave `{Mr,"s Smith"}`. `'\(.*?\)|\[.*?\]'` took the shortest match,
  where a `|` makes PostgreSQL take the longest.
- **Cause:** RE2's longest match holds only for the whole. In PostgreSQL each part takes the longest or shortest text that it can,
  from left to right.
- **Fix:** where the two rules can differ, RE2 only says whether parts match, and `CompiledRegex` divides the text among them.
  That also ends the refusal of patterns that mix greedy and non-greedy quantifiers.
- **Not chosen:** sorting alternatives by their length, which mends only words.
- **Measured:** of 3,000 random patterns, 541 differed from PostgreSQL before, and 274 were refused. Now none of 12,000 does.
- **Cost:** a pattern with groups and a `|` or a repeated group takes a few more passes over each match. One with over 200
  parentheses gets `54001`.
- **Test:** tests/dialect/test_regex_groups.py and tests/dialect/cases/report_idioms.sql.
