"""Stores that lack a part of S3's interface."""

import contextlib
import re
import time
from urllib.parse import unquote

import pytest

from tests.support.cluster import CommandError
from tests.support.intercepted_lake import InterceptedLake, failure

CLUSTER_OPTIONS = {"workers": 1}


@pytest.fixture
def lake(cluster):
    with contextlib.closing(InterceptedLake(cluster)) as lake:
        yield lake


@pytest.mark.parametrize("encodes", [True, False])
def test_listed_keys_are_decoded_only_if_the_listing_says_that_they_are_encoded(lake, make_cluster, encodes):
    def list_plainly(request):
        if "list-type" not in request.path:
            return None
        status, headers, body = lake.forward(request)
        text = re.sub("<EncodingType>.*?</EncodingType>", "", body.decode())
        return status, headers, re.sub("(?<=<Key>).*?(?=</Key>)", lambda key: unquote(key[0]), text).encode()

    for number, name in enumerate(["a+b", "a b", "a%20b", "100%"]):
        lake.put(f"{encodes}/{name}.csv", f"n\n{1 << number}\n")
    if not encodes:
        lake.intercept = list_plainly
    own = make_cluster(workers=1, **lake.cluster_options() | {"store": f"s3://intercepted/{encodes}"})
    own.sql(f"CREATE TABLE t (n INT); COPY t FROM 's3://lake/{encodes}/*.csv' (HEADER)")
    assert own.sql("SELECT count(*), sum(n) FROM t") == [(4, 15)]


@pytest.mark.parametrize("refusal", [failure(501, "NotImplemented"), failure(405, "MethodNotAllowed")])
def test_up_says_at_once_that_the_store_lacks_delete_objects(lake, make_cluster, refusal):
    lake.intercept = lambda request: refusal if "?delete" in request.path else None
    began = time.monotonic()
    with pytest.raises(CommandError, match="needs a store that supports DeleteObjects"):
        make_cluster(workers=1, **lake.cluster_options() | {"store": "s3://lake/database"})
    assert time.monotonic() - began < 60  # It once waited for two minutes.
    assert not lake.bucket.list("database/")
