# 356. A large upload waited for as long as small ones kept coming

- **Found by** a developer, a model. It came from the fix of bug 296.
- **Shown:** beside 60 clients that exported 3 MB each, over and over, an export of 16 MB from a coordinator of 256 MB
  ended only when they stopped, after 47 s. Alone it took 1.8 s.
- **Cause:** whichever upload fitted the free room took it.
- **Fix:** uploads that pass the first in line must leave room for it. The same export took 4.1 s.
- **Rejected:** strict order. A write of 100 KB would wait for all the files of a large load.
- **Test:** tests/unit/store/upload_room_test.cpp.
