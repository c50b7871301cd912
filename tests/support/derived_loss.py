"""Losing a sorted copy's or summary's object, which may cost only time."""

import contextlib
import functools
import http.client

from tests.support.s3 import delete_object, signed_request

MASK_MAGIC = b"VMK1"


def spoil_derived(endpoint, path, keys, random):
    """Deletes or damages an object of sys.derived, as far as the store lets it.

    Says whether it may have. The masks among them are the table's own, so they are left alone.
    """
    request, content = functools.partial(signed_request, endpoint=endpoint, path=path, keys=keys), None
    with contextlib.suppress(OSError, http.client.HTTPException):
        if (found := request("GET")) and not found.startswith(MASK_MAGIC):
            content = bytearray(found)
            content[random.randrange(len(content))] ^= 1 << random.randrange(8)
            request("PUT", body=bytes(content)) if random.random() < 0.5 else delete_object(endpoint, path, keys)
    return content is not None
