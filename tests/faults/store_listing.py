"""Asks the object store itself which table files it holds."""

import os
from xml.etree import ElementTree

from tests.support.s3 import signed_request


def table_files(endpoint, store):
    """Keys below the prefix of `store`, which is s3://BUCKET/PREFIX. Raises OSError if the store fails."""
    bucket, prefix = store.removeprefix("s3://").split("/", 1)
    keys, parameters = [], {"list-type": "2", "prefix": prefix + "/"}
    while True:
        page = ElementTree.fromstring(signed_request("GET", endpoint, "/" + bucket, os.environ, parameters=parameters))
        keys += [key.text.removeprefix(prefix + "/") for key in page.iterfind("{*}Contents/{*}Key")]
        if page.findtext("{*}IsTruncated") != "true":
            return [key for key in keys if key.endswith(".parquet")]
        parameters["continuation-token"] = page.findtext("{*}NextContinuationToken")
