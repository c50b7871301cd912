# `sys.queries` failed while another coordinator took over a second to report

- **Found by** the fault run `harmless-1`, under ThreadSanitizer on a busy machine.
- **Shown:** three reads of `sys.queries` got `57P03`, "the coordinator does not answer", though both were serving. They came
  once each had about 5,000 statements to report.
- **Cause:** `AskCoordinators` waited for 8 s in all, but for 1 s for each call. A slower report was thrown away and asked
  for again, which only made the other coordinator busier.
- **Fix:** one call may take all 8 s. It is given up sooner only if the roster changes. The fault test is unchanged.
- **Test:** tests/unit/coordinator/cluster_view_test.cpp.
- **Cost:** none.
