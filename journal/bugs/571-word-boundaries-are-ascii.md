# 571. A regular expression finds word boundaries beside letters beyond ASCII

- **Found by** comparing with PostgreSQL 18.
- **Shown:** `regexp_replace('téa', '\yt\y', '-')` replaces the t.
- **Cause:** RE2's `\b` knows only ASCII, and RE2 has no lookaround.
- **Fix:** at the ends of a pattern of `~`, the neighbouring character is matched instead, which is exact. Elsewhere that
  would change what is extracted or replaced. That needs another engine, so a text with such a letter gets `0A000`.
- **Test:** tests/dialect/cases/functions.sql.
