"""Looks for a text in a store's objects, also inside those that are compressed whole."""

from http import HTTPStatus
from urllib.error import HTTPError

import pyarrow as pa

HEADER_BYTES = 9  # Checkpoints and the query history have a format and a checksum before their frame of zstd.
ZSTD_MAGIC = bytes.fromhex("28b52ffd")


def unpacked(stored):
    frame = stored[HEADER_BYTES:]
    return pa.CompressedInputStream(pa.BufferReader(frame), "zstd").read() if frame.startswith(ZSTD_MAGIC) else stored


def findings(bucket, prefix, text):
    """Whether each object has the text, or None if it was deleted since the listing."""
    for key in bucket.list(prefix):
        try:
            yield text.encode() in unpacked(bucket.request("GET", key))
        except HTTPError as error:
            if error.code != HTTPStatus.NOT_FOUND:
                raise
            yield None
