# An export got 53100 though its object was stored

- **Found by** the tester of leads, a model.
- **Shown:** the store kept the object, answered 500, and refused the repeat as full. The same `COPY` then got `58P02`.
- **Cause:** a call threw its last attempt's error, whatever the earlier ones had done.
- **Fix:** a call notes each attempt that went unheard. `CreateFile` then turns any error of a single object into `40003`, also for an upload in parts.
- **What lost:** `OpenWrites::has_put` cannot tell, since it is also set after a first attempt that was plainly refused.
- **Cost:** an export during an outage may get `40003` where it got `57P03`.
- **Test:** `test_an_export_is_in_doubt_just_if_an_attempt_went_unheard` in tests/integration/store/test_faults_of_real_stores.py.
