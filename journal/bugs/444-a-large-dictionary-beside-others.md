# 444. A large dictionary beside other columns or loads got `53200`

- **Found by** the tester of the loader's fixes, a model. It came from the fix of bug 411.
- **Shown:** one file with a dictionary of 60 MB and other columns, or three small loads at once, on 512 MB.
- **Cause, fix and test:** those of bug 438.
