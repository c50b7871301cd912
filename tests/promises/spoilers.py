"""Clients that damage objects in the store."""

import contextlib
import functools
import http.client
from xml.etree import ElementTree

from tests.promises.clients import plain_rows
from tests.promises.hosts import BUCKET, PREFIX
from tests.support.damage import flipped
from tests.support.derived_loss import spoil_derived
from tests.support.s3 import signed_request

STORE_FAULTS = (OSError, http.client.HTTPException, ElementTree.ParseError)


def stored_keys(cluster, folder="data"):
    keys, parameters = set(), {"list-type": "2", "prefix": f"{PREFIX}/{folder}/"}
    while True:
        reply = signed_request("GET", cluster.store_endpoint, f"/{BUCKET}", cluster.store_keys, parameters=parameters)
        page = ElementTree.fromstring(reply)
        keys |= {key.text.removeprefix(f"{PREFIX}/") for key in page.findall(".//{*}Key")}
        if not (token := page.findtext("{*}NextContinuationToken")):
            return keys
        parameters["continuation-token"] = token


def requests_for(cluster, key):
    path = f"/{BUCKET}/{PREFIX}/{key}"
    return functools.partial(signed_request, endpoint=cluster.store_endpoint, path=path, keys=cluster.store_keys)


def spoil_derived_files(cluster, user):
    with contextlib.closing(user):
        while user.rest(4):
            with user.recorded("control") as event:
                if keys := plain_rows(user.run("SELECT unnest(object_keys) FROM sys.derived")):
                    (key,) = user.random.choice(keys)
                    path = f"/{BUCKET}/{PREFIX}/{key}"
                    if spoil_derived(cluster.store_endpoint, path, cluster.store_keys, user.random):
                        event["spoilt"] = key


def spoil_notes(cluster, user):
    """A note of hot files may be damaged, cut short, or so old that its files are gone."""
    oldest, draw = {}, user.random
    while user.rest(4 if oldest else 0.5):
        with contextlib.suppress(*STORE_FAULTS):
            if not (keys := sorted(stored_keys(cluster, "meta/hot"))):
                continue
            request = requests_for(cluster, key := draw.choice(keys))
            if note := request("GET"):
                place = draw.randrange(len(note))
                request("PUT", body=draw.choice([flipped(note, place), note[:place], oldest.setdefault(key, note)]))
                user.recorder.add(kind="damage", paths={"spoilt notes": [next(user.serials)]})


def spoil_masks(cluster, user):
    """A mask cannot be made again, so a read may be refused for its damage. Its table is then replaced."""
    with contextlib.closing(user):
        while user.rest(0.5):
            rows = user.draw_sales(5000)
            if user.write(["replace_marked", *rows]) and read_damaged_mask(cluster, user, rows[0]):
                user.write(["replace_marked", *rows])
                user.rest(8)


def read_damaged_mask(cluster, user, first):
    user.write(["delete", first, first + 1000, user.random.randint(3, 40), "marked"])
    keys = []
    with user.recorded("control"):
        keys = plain_rows(user.run("SELECT mask_key FROM sys.files WHERE table_name = 'marked' AND masked_rows > 0"))
    for (key,) in keys:
        user.recorder.add(kind="damage", spoilt=key)
        with contextlib.suppress(*STORE_FAULTS):
            request = requests_for(cluster, key)
            if mask := request("GET"):
                request("PUT", body=flipped(mask, user.random.randrange(len(mask))))
                user.recorder.add(kind="damage", paths={"damaged masks": [key]})
        for warehouse in ("main", "solo", "naps"):
            user.read(["masked", 0, 9999, 0], warehouse=warehouse, has_damaged_mask=True)
    return bool(keys)


SPOILERS = {"spoiler": spoil_derived_files, "notes": spoil_notes, "masks": spoil_masks}
