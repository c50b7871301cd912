# 470. try_strptime read infinity as 1900

- **Found by** a tester, a model, from public reports.
- **Shown:** also for '-infinity' and 'epoch'.
- **Cause:** only the conversions that raise looked for those words.
- **Fix:** try-strptime-knows-infinity.patch.
- **Test:** tests/answers/times.sql.
