"""What a worker's cache has on its disk, by the format of src/cache/extent.cpp."""

import contextlib
import os
import struct

LINE = struct.Struct("<QQQI100sQ")
FORM, ROW_ORDER, BUCKET_RUNS = b"s", b"o", b"b"


def cached_names(worker, kind):
    names = set()
    for path in worker.dir.glob("**/cache/*.3"):
        with contextlib.suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
            file.seek(int(path.name.split("-")[2], 16))
            for _, begin, _, length, name, _ in LINE.iter_unpack(file.read()):
                if name.startswith(kind) and file.seek(begin, os.SEEK_DATA) == begin:
                    names.add(name[:length])
    return names
