"""A disk that can lose power: ext4 in an image file. Mounting it needs root."""

import fcntl
import os
import struct

from tools.namespaces import run

SIZE = "4G"
LOOP_DEVICE_MAJOR = 7
# EXT4_IOC_SHUTDOWN, with the flag that flushes neither data nor the journal.
SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)


class PoweredDisk:
    def __init__(self, folder):
        self._folder, self._image = folder, folder.with_suffix(".image")
        folder.mkdir(parents=True)
        run("mkfs.ext4", "-q", self._image, SIZE)
        run("mount", "-o", "loop", self._image, folder)

    def lose_power(self):
        """Drops whatever was not synced. Its users must have ended."""
        descriptor = os.open(self._folder, os.O_RDONLY)
        try:
            if not self._folder.is_mount() or os.major(os.fstat(descriptor).st_dev) != LOOP_DEVICE_MAJOR:
                raise RuntimeError(f"{self._folder} is not the image's file system")
            fcntl.ioctl(descriptor, SHUT_DOWN, WITHOUT_FLUSH)
        finally:
            os.close(descriptor)
        run("umount", self._folder)
        run("mount", "-o", "loop", self._image, self._folder)
