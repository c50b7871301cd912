# 3802. The fault runs never deleted a derived file

- **Found by** the tester of layouts, a model.
- **Shown:** the client that deletes or damages derived files counted deletes that had not happened.
- **Cause:** it sent S3's single `DELETE`, which the stand-in answers with 501, and took that for one of the store's faults.
- **Fix:** it deletes by a list, as Varve does. So the fault harness and the independent check lose twice as many derived files.
- **Test:** `test_the_spoiler_of_the_fault_runs_both_deletes_and_damages`.
- **Cost:** none to the product.
