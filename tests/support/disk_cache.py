"""What a worker's cache has on its disk, by the format of src/cache/extent.cpp."""

import contextlib
import os
import struct

from tests.support.damage import flip_bit

LINE = struct.Struct("<QQQI100sQ")
FORM, ROW_ORDER, BUCKET_RUNS = b"s", b"o", b"b"


def extents(folder):
    return list(folder.glob("**/cache/*.3"))


def entries(folder):
    """The file, name and places of each entry that is listed, and is no hole."""
    for path in extents(folder):
        with contextlib.suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
            room = file.seek(int(path.name.split("-")[2], 16))
            lines = file.read()
            for _, begin, end, length, name, _ in LINE.iter_unpack(lines[: len(lines) - len(lines) % LINE.size]):
                if begin < end <= room and file.seek(begin, os.SEEK_DATA) == begin:
                    yield path, name[:length], range(begin, end)


def cached_names(worker, kind):
    return {name for _, name, _ in entries(worker.dir) if name.startswith(kind)}


def damage_entries(folder, random):
    """Flips a bit in each entry, and counts them. An extent is mostly holes, so damage to the file seldom meets one."""
    found = list(entries(folder))
    for path, _, places in found:
        with contextlib.suppress(OSError):
            flip_bit(path, random.choice(places))
    return len(found)
