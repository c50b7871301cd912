# 388. Under an ICU collation, `translate` and `trim` missed a mark that `replace` found

- **Found by** a tester, a model. It came from the fix of [bug 311](311-searches-under-icu.md).
- **Shown:** `translate(s COLLATE fr, chr(769), '')` left the accents in decomposed text.
- **Cause:** both compared whole characters, and a letter's marks are part of it.
- **Fix:** a character that the list lacks comes apart if the list has one of its code points. In the list, an ignored
  mark that follows no letter is a member of its own (yet-more-collations.patch).
- **Test:** "translate and trim find a mark that replace finds" in tests/answers/collations.sql.
