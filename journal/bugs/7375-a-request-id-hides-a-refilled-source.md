# 7375: A request ID that is used again hides a refilled source (open)

- **Found by** the developers, who had accepted it, and by the tester of repairs, a model, who doubted their reason.
- **How it showed.** `INSERT INTO sales SELECT * FROM staged` commits under an ID. `staged` is refilled, and the statement is sent under the same ID.
  It succeeds with 0 rows, so a job that then empties `staged` loses them.
- **Cause.** A repeat is compared by its statements, parameters and files, and not by the tables that it reads.
- **Tried.** No fix. A true repeat can meet a changed source too, so `22023` would leave its client without the outcome. But `25V01` could say
  both that the first try committed and that the source has changed since.
- **Test.** The first in tests/integration/loads/test_unrecognised_repeats.py is expected to fail.
