# A summary that is damaged on MinIO's disk fails its queries for good

- **Found by** the tester of stores, a model.
- **Shown:** MinIO answers 503 for a damaged object, where the stand-in gives its bytes. Each query that the summary would serve waits 90 s and gets `57P03`.
- **Cause:** `S3Caller::Call` takes a lasting failure of one key for an outage of the store, so nothing reports damage.
- **Open.** No fix was tried. One must tell damage from the throttling of one prefix, which also fails some keys while others are read.
- **Test:** `test_a_summary_that_the_store_keeps_failing_to_read_is_given_up` in tests/integration/store/test_faults_of_real_stores.py is expected to fail.
