"""MinIO from the build environment, as a test's object store."""

import contextlib
import sys
from pathlib import Path

from tests.support.cluster import wait_until
from tests.support.s3 import signed_request


def command(folder, address):
    """It talks to nobody else: it looks for no updates, and has no console."""
    switches = ["MINIO_UPDATE=off", "MINIO_BROWSER=off", f"HOME={folder}"]
    return [
        "env",
        *switches,
        Path(sys.prefix) / "bin/minio",
        "server",
        "--quiet",
        "--address",
        address,
        folder / "data",
    ]


def environment(keys):
    return {"MINIO_ROOT_USER": keys["AWS_ACCESS_KEY_ID"], "MINIO_ROOT_PASSWORD": keys["AWS_SECRET_ACCESS_KEY"]}


def make_bucket(endpoint, name, keys):
    """Waits for the server to start."""

    def made():
        with contextlib.suppress(OSError):
            signed_request("PUT", endpoint, "/" + name, keys)
            return True

    wait_until(made, "MinIO")
