"""Backups taken under faults, and a cluster that starts on the last one with the disks of the old database."""

import itertools
import os
import subprocess
import time

from tests.promises.hosts import BUCKET, NAMES
from tests.promises.jobs import LASTING
from tools.local_cluster import default_binary, to_flags

FOLDER = "s3://backups"
PAUSE_S = 30


def varve(hosts, command, flags):
    words = [default_binary(), command, *to_flags(flags)]
    return subprocess.run(words, env=os.environ | hosts.store_keys, capture_output=True, text=True, check=False)


def take_backup(hosts, recorder, name):
    event = {"kind": "backup", "to": f"{FOLDER}/{name}", "sent": time.time()}
    done = varve(hosts, "backup", hosts.cluster_flags() | {"to": event["to"]})
    event |= {"error": done.stderr[-300:]} if done.returncode else {"saved": int(done.stdout.split()[-1])}
    recorder.add(**event, status=done.returncode, received=time.time())
    return event


def take_backups(hosts, recorder):
    event = {}
    for number in itertools.count():
        if recorder.stopping.wait(2 if "error" in event else PAUSE_S):
            return
        event = take_backup(hosts, recorder, number)


def read_last_backup(hosts, user):
    """Faults may have ended every backup so far. Each of those failures is judged by itself."""
    whole = [event for event in user.recorder.events if event["kind"] == "backup" and "error" not in event]
    backup = whole[-1] if whole else take_backup(hosts, user.recorder, "last")
    hosts.kill_all()
    hosts.store = f"s3://{BUCKET}/restored"
    hosts.start(NAMES[0])
    flags = {"from": backup["to"], "store": hosts.store, "store_endpoint": hosts.store_endpoint}
    if (done := varve(hosts, "restore", flags)).returncode:
        user.recorder.add(kind="restored read", error=done.stderr)
        return
    hosts.start_all(NAMES[1:])
    for shape in LASTING:
        user.read([shape, 0, 9999, 5], exchange="restored read", saved=backup["saved"])
