"""Asks the object store itself which table files it holds."""

import hashlib
import hmac
import os
import time
import urllib.parse
import urllib.request
from xml.etree import ElementTree

REGION = "us-east-1"
TIMEOUT_S = 10


def signed_get(endpoint, path, parameters):
    query = urllib.parse.urlencode(sorted(parameters.items()), quote_via=urllib.parse.quote)
    moment, no_body = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256().hexdigest()
    headers = {"host": urllib.parse.urlsplit(endpoint).netloc, "x-amz-content-sha256": no_body, "x-amz-date": moment}
    names, scope = ";".join(headers), f"{moment[:8]}/{REGION}/s3/aws4_request"
    request = "\n".join(["GET", path, query, *(f"{k}:{v}" for k, v in headers.items()), "", names, no_body])
    claim = "\n".join(["AWS4-HMAC-SHA256", moment, scope, hashlib.sha256(request.encode()).hexdigest()])
    key = ("AWS4" + os.environ["AWS_SECRET_ACCESS_KEY"]).encode()
    for part in [*scope.split("/"), claim]:
        key = hmac.digest(key, part.encode(), "sha256")
    credential = f"{os.environ['AWS_ACCESS_KEY_ID']}/{scope}"
    headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={credential}, SignedHeaders={names}, Signature={key.hex()}"
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(urllib.request.Request(f"{endpoint}{path}?{query}", headers=headers), timeout=TIMEOUT_S) as reply:
        return ElementTree.fromstring(reply.read())


def table_files(endpoint, store):
    """Keys below the prefix of `store`, which is s3://BUCKET/PREFIX. Raises OSError if the store fails."""
    bucket, prefix = store.removeprefix("s3://").split("/", 1)
    keys, parameters = [], {"list-type": "2", "prefix": prefix + "/"}
    while True:
        page = signed_get(endpoint, "/" + bucket, parameters)
        keys += [key.text.removeprefix(prefix + "/") for key in page.iterfind("{*}Contents/{*}Key")]
        if page.findtext("{*}IsTruncated") != "true":
            return [key for key in keys if key.endswith(".parquet")]
        parameters["continuation-token"] = page.findtext("{*}NextContinuationToken")
