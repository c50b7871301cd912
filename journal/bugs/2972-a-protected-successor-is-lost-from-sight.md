# A protected successor is lost from sight

- **Found by** the tester of the fixes to access, a model.
- **Shown:** a bound user reads all rows of the versions before a rebuild by renames, if the successor got its policy
  later and has then been renamed. She replaces a namesake of her own, or it is rebuilt under its new name. 0.3.0 leaks
  without either.
- **Cause:** `Tables::SuccessorsOf` takes the name's newest holder, across a break, and is not transitive.
- **Fix:** of the first half. The walk goes forward from the table's own naming, and ends where a new table is made under the
  free name. A stranger's replacement had also closed a past in tests/integration/versions/test_random_pasts.py. Both
  random models now have this rule, so that of policies demands fewer closed pasts than before.
  Nothing was tried for the second half. With bugs 2971 and 2976, it shows that the successor should be recorded at the
  swap, and not inferred from names.
- **Test:** two in tests/integration/access/test_rebuilds_and_drops.py, of which one is expected to fail.
