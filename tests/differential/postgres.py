"""A PostgreSQL server of our own, in a temporary folder that also holds its only socket."""

import contextlib
import os
import pwd
import re
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from tests.support.cluster import wait_until

# Text is ordered by code point, as in Varve.
INITDB = ("--username=oracle", "--auth=trust", "--no-sync", "--encoding=UTF8", "--locale=C")
LOCALE = ("--locale-provider=builtin", "--builtin-locale=C.UTF-8")
SETTINGS = ("listen_addresses=", "fsync=off", "jit=off", "max_parallel_workers=0", "log_min_messages=fatal")
# A random query can make one of its processes take all of the machine's memory.
BOUNDED = ("prlimit", f"--as={4 << 30}")
PARTS = (
    *("bin/postgres", "bin/initdb", "lib/plpgsql.so", "lib/dict_snowball.so", "share/postgres.bki"),
    *("share/*.sql", "share/*.sample", "share/sql_features.txt", "share/extension/plpgsql*", "share/timezonesets/*"),
    *("share/tsearch_data/*", "share/zoneinfo/UTC", "share/zoneinfo/America/New_York", "share/zoneinfo/Asia/Kolkata"),
    *("share/zoneinfo/Europe/*", "share/zoneinfo/America/Los_Angeles", "share/zoneinfo/Australia/Sydney"),
    "share/zoneinfo/America/Sao_Paulo",
)


def copy_installation(source, target):
    """Another user may be unable to reach the original, as in a clone under /root."""
    listing = subprocess.check_output(["ldd", source / "bin/postgres", source / "bin/initdb"], text=True)
    libraries = {f"lib/{name}" for name in re.findall(r"(\S+) =>", listing)}
    for pattern in (*PARTS, *libraries):
        for file in source.glob(pattern):
            copy = target / file.relative_to(source)
            copy.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(file, copy)
    # The programs hold their folders' paths, which conda wrote over longer ones and padded with zeros.
    path = re.compile(re.escape(bytes(source)) + rb"([^\0]*)\0{32}")
    for program in target.glob("bin/*"):
        moved = path.sub(lambda old: (bytes(target) + old[1]).ljust(len(old[0]), b"\0"), program.read_bytes())
        program.write_bytes(moved)


def give_away(folder):
    """PostgreSQL refuses to run as root. Gives the arguments that start a process as the folder's new owner."""
    nobody = pwd.getpwnam("nobody")
    for path in (folder, *folder.rglob("*")):
        os.chown(path, nobody.pw_uid, nobody.pw_gid)
    return {"user": nobody.pw_uid, "group": nobody.pw_gid, "extra_groups": []}


def is_ready(data):
    lock = data / "postmaster.pid"
    return lock.exists() and "ready" in lock.read_text().split()


@contextlib.contextmanager
def postgres_server():
    """Gives the connection string."""
    with tempfile.TemporaryDirectory(prefix="oracle-", dir="/tmp") as name:  # A socket's path must be short.
        folder, installation = Path(name), Path(shutil.which("postgres")).resolve().parents[1]
        options = {"cwd": folder, "env": {"TZ": "GMT", "PATH": os.defpath}}
        if os.geteuid() == 0:
            copy_installation(installation, folder)
            installation, options = folder, options | give_away(folder)
        initdb = [installation / "bin/initdb", "-D", "data", *INITDB, *LOCALE]
        subprocess.run(initdb, check=True, stdout=subprocess.DEVNULL, **options)
        command = [installation / "bin/postgres", "-D", "data", "-k", folder, *(f"--{each}" for each in SETTINGS)]
        with subprocess.Popen([*BOUNDED, *command], **options) as server:
            try:
                wait_until(lambda: is_ready(folder / "data"), "PostgreSQL to start")
                yield f"host={folder} port=5432 user=oracle dbname=postgres"
            finally:
                server.send_signal(signal.SIGQUIT)
