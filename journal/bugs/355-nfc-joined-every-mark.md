# 355. Under `NFC`, `instr` missed a letter before a vowel sign

- **Found by** the tester of the core, a model. It came from the fix of bug 277.
- **Shown:** in Hindi text, `contains` found a letter that `instr`, `replace` and `split_part` missed.
- **Cause:** every mark was joined to its letter.
- **Fix:** only those that NFC changes are, along with [bug 311](311-searches-under-icu.md).
- **Test:** "a search under ICU still finds the same characters" in tests/answers/collations.sql.
