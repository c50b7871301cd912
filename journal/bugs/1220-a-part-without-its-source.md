# 1220. A coordinator crashed while it checked a summary's part

- **Seen** twice, 3 s apart, under the retail portal's writes, in a build that was never released. Only the kernel's log is left.
- **What that shows:** the faulting instruction is in `PartCheck::GapOf`, where it had searched a part's sources for a file,
  found none, and read past the list's end. No probe, kept answer or snapshot is touched there.
- **Cause: not found.** Both callers take the part from `DerivedSet::PartOf` of that very file. These were ruled out:
  - By reading: a set that changes under a reader (each edit copies it), a registry that is freed (statements and visits
    hold it), two parts with one ID, an index entry that outlives its part, and a probe that moves the asker's files.
  - A fault of the hash map: 9 million random steps of copying, inserting and erasing agreed with `std::map`.
  - Three minutes under AddressSanitizer and two under ThreadSanitizer, on 10 million lines after a restore, with a load
    each second, a correction every 4 s and a changed dimension every 5. Neither named this code.
  - A second reading, of the registry's edits and pins, the planning of builds and the offers. Then three runs of 70 s, with
    `OPTIMIZE` in a loop beside loads, corrections, restores and open transactions: the coordinator logged no such part.
- **Fix:** such a part is now passed over, and the log names it and the file. That ends the crash, not its cause.
- **Test:** `APartServesNoFileThatItWasNotMadeFrom` in tests/unit/sql/part_check_test.cpp, which crashed before.
