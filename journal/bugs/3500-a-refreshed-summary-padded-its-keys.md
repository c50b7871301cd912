# 3500. A refreshed summary stored its `char(n)` keys with padding

- **Found by** the random comparison on a chosen layout, in a run of all tests. It was never released.
- **Shown:** after a correction and `OPTIMIZE`, `length(code)` was 4 in place of 2, and `code = 'c1'` matched no row.
  It repeated in four runs of four.
- **Cause:** the queries that make cells said that they made a table, only so that no `char(n)` would be padded. The fix of bug
  2911 let a new table keep the padding of a `bpchar`. A refresh unites new cells with stored ones, and that union is a `bpchar`.
- **Fix:** a query whose result goes back into plans now says so (`feeds_plans`), and none of its columns is padded.
- **Test:** `test_a_refreshed_summary_holds_its_chars_without_padding`, in tests/dialect/test_stored_padding.py.
- **Wrong guesses:** a timeout on a busy machine, and then the workers' kept join sides, since the failing query was a fused join.
  Two first tests, of a deletion and of `max(code)`, passed without the fix.
- **Cost:** none is expected; it was not measured.
