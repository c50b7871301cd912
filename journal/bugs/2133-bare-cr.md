# 2133. A bare CR split a row in two

- **Found by** the tester of loads and exports, a model. One half was loaded and the other rejected, or both became
  rows.
- **Cause:** any line break ended a record, and a wrong number of fields was to show a stray one.
- **Fix:** a file's lines end in LF or CRLF, or else all in CR. The other kind ends no record, and makes its line bad. A
  malformed line where LF and CRLF meet fails the load, since its neighbour may be its other half.
- **Cost:** one more search of each record for a CR.
- **Test:** `test_a_bare_cr_makes_its_whole_line_bad` in tests/integration/loads/test_doubtful_input.py.
