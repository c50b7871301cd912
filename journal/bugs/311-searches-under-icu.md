# 311. Searches did not follow ICU's collations

- **Found by** the tester of the fixes of SQL, a model. It is the rest of bug 277.
- **Shown:** under `de`, `contains` misses an accent in its other spelling, and under `icu_noaccent` it misses `O` in
  `Øre`, though `=` finds both.
- **Cause:** these collations give sort keys, which cannot be searched.
- **What failed:** searching as `NFC` does under every language. `instr` and `replace` then took a letter and its marks
  as one, and missed Hindi and Thai text, so that was undone.
- **Fix:** a match is a run of code points that the collator finds equal to what is sought (yet-more-collations.patch).
  A run grows until its letters no longer begin those sought, unless it ends inside a contraction. The same characters
  always match. Text that the collation wholly ignores, such as a space in Thai, is sought as it is. `LIKE`, `GLOB`,
  prefixes, positions, splits and edits share that rule. Under `NFC`, only marks that NFC changes join their letter.
- **Checked:** against `=` over every substring, with 4,000 random pairs for each of 12 collations. Five differed, all at
  the text's start or end, where a mark is ignored only after a certain neighbour, as `·` after `l`.
- **Fix of those:** a pattern also passes over a unit that adds nothing to the up to eight before it. A run may start with
  an ignored unit that changes the next, and end with a mark that joins its letter across others. Of 199,000 further
  pairs under 11 collations, no equal run was missed. 259 matched without one: each had the same characters as were
  sought, beside marks or Thai's punctuation that the collation ignores alone.
- **Cost:** these searches prune no files, and cost what the collator does: `LIKE '%abc%'` under `de` over a million hashes took 3.2 s
  on busy cores, where it took 0.2 s and `=` takes 1 s.
- **Test:** "a search under ICU finds what is equal" and the next two cases in tests/answers/collations.sql.
