# 2245. A host with a read-only disk kept its workers

The tester of the operator's tools, a model, found it. It is
[bug 2201](2201-a-host-with-a-failed-disk-kept-its-workers.md), which has the cause, the fix and the test.
