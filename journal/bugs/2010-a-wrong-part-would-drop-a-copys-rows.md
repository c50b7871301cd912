# 2010. Bug 1220 would have dropped rows from a sorted copy

- **Found by:** the tester who went through the journal, a model, by reading. [1220](1220-a-part-without-its-source.md)
  was guarded for summaries alone, by a log line that no test looked for.
- **Cause:** **still not found.** A third reading, of the registry's edits and of both callers as they were at the
  crash, gave nothing.
- **Fix:** `DerivedSet::PartOf` itself checks that the part has the file, for all its readers, and each logged change of
  the registry checks its sets. A breach reads rows, and counts as an unexpected fallback, which fails any test's
  cluster and fault run.
- **Tried:** the retail workload on 30 million lines for 630 s, with 420 loads, 31 corrections, 21 changed dimensions, a
  resize and a killed worker. No query of 73,121 failed, the 2,100 answers that were computed anew agreed, and no node
  crashed or fell back. It was not run under a sanitizer.
- **Test:** none can make the registry break. `APartServesNoFileThatItWasNotMadeFrom` still covers the summaries' own
  check.
- **Cost:** one more look at memory for each file of a scan. That was not measured.
