# 4460. An heir that takes a name back has its columns matched by name

- **Found by** the fixer of rights on the past, a model, who traced seed 5 of test_random_policies.py.
- **Shown:** a protected `sales` was renamed, replaced, and renamed back with two columns swapped. The replaced table was then undropped.
  The first past got `42501`, though both had the same policy. With a policy on the namesake instead, it gave rows that today's `sales` hides.
  0.3.0 has only the latter.
- **Cause:** `Successions::Arrive` kept the columns' origins only for an heir that was made in the same commit. Without the `UNDROP`, the heir
  is the table's own lineage, and nothing is compared.
- **Fix:** any heir of the name's last holder keeps them. Writes that were logged before keep their outcome. name_model.py, which knew only a
  direct heir, follows the whole line too.
- **Test:** `test_an_heir_that_takes_a_name_back_has_the_same_columns` in tests/integration/access/test_spare_names.py.
