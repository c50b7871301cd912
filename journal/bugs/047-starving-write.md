# 47. A write that read its own table starved beside loads

- **Found by** the tester of suspects, a model.
- **Shown:** a `DELETE` of duplicates gave up after 31 to 43 s beside an append every 50 ms.
- **Cause:** every try that is longer than the gap between two loads loses, and nothing held loads back.
- **Fix:** after two lost tries, `TableHolds` has the other commits to the table wait, on every coordinator. It is
  advice between coordinators, with no state in the catalog, so losing it costs only another try. The same `DELETE` now
  commits in 1 s.
- **Test:** the first two tests of tests/integration/writes/test_writes_beside_loads.py.
- **Cost:** loads into that table wait for one run of the statement, and for 3 s if its coordinator dies meanwhile.
