# 2047. A rename beside replacements moved the past's policy

- **Found by** the tester of grants and policies, a model.
- **Shown:** with a rename between two rebuilds, or in the commit of one, the past was closed or judged by another
  column.
- **Cause:** policies and grants each walked the definitions that were kept, and passed between tables by name. They
  missed tables in between, expired definitions and uncommitted names.
- **Fix:** each definition records where its inherited columns were first made (`catalog/tables/column_origins.h`), and
  two definitions are compared directly. The walks are gone. A checkpoint of 0.3.0 gets origins by names where it has
  both sides of a step. Where it may lack a rename, policies close the past before that step.
- **Test:** `test_a_policy_keeps_its_columns_in_the_present_and_the_past` in
  tests/integration/access/test_policy_lineage.py, and tests/integration/access/test_random_policies.py.
- **What failed:** `table_changes` by origins. The manual has it pair columns by name across tables, and the random
  pasts noticed. It keeps doing so, and a bound user gets `42501` where the two ways differ.
- **Cost:** about 10 bytes in a checkpoint for each inherited column of a table. The stored format is 4.
