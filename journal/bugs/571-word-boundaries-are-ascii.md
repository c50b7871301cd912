# 571. A regular expression finds word boundaries beside letters beyond ASCII

- **Open.** Found by comparing with PostgreSQL 18.
- **Shown:** `regexp_replace('téa', '\yt\y', '-')` replaces the t.
- **Cause:** RE2's `\b` knows only ASCII, and RE2 has no lookaround.
- **Tried:** at the ends of a pattern of `~`, the neighbouring character is matched instead, which is exact. Elsewhere that
  would change what is extracted or replaced. It needs another engine.
- **Test:** tests/dialect/test_cases.py, as an expected failure.
