# 1331. Handover counted unpacked sizes

- **Found by** the author of the packed cache, a model.
- **Shown:** heirs and standbys refused forms for which their disks had room.
- **Cause:** an entry's unpacked size was set against the disk's capacity.
- **Fix:** each offer also says what the entry takes on its holder's disk, and all rooms count that.
- **Test:** `FormsTakeOnlyTheRoomThatTheyNeedOnDisk` in tests/unit/worker/handover_test.cpp.
