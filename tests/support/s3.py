"""Speaks to a test's object store directly."""

import base64
import hashlib
import hmac
import time
import urllib.parse
import urllib.request
from collections.abc import Mapping

from tools.local_cluster import Cluster

REGION = "us-east-1"
TIMEOUT_S = 10


def signed_request(
    method: str,
    endpoint: str,
    path: str,
    keys: Mapping[str, str],
    *,
    parameters: Mapping[str, str] | None = None,
    body: bytes | None = None,
) -> bytes:
    """`keys` holds AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Gives the reply's body, or raises OSError."""
    path = urllib.parse.quote(path)
    query = urllib.parse.urlencode(sorted((parameters or {}).items()), quote_via=urllib.parse.quote)
    moment, digest = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body or b"").hexdigest()
    headers = {"host": urllib.parse.urlsplit(endpoint).netloc, "x-amz-content-sha256": digest, "x-amz-date": moment}
    names, scope = ";".join(headers), f"{moment[:8]}/{REGION}/s3/aws4_request"
    request = "\n".join([method, path, query, *(f"{k}:{v}" for k, v in headers.items()), "", names, digest])
    claim = "\n".join(["AWS4-HMAC-SHA256", moment, scope, hashlib.sha256(request.encode()).hexdigest()])
    key = ("AWS4" + keys["AWS_SECRET_ACCESS_KEY"]).encode()
    for part in [*scope.split("/"), claim]:
        key = hmac.digest(key, part.encode(), "sha256")
    credential = f"{keys['AWS_ACCESS_KEY_ID']}/{scope}"
    headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={credential}, SignedHeaders={names}, Signature={key.hex()}"
    if body:
        headers["content-md5"] = base64.b64encode(hashlib.md5(body).digest()).decode()
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    signed = urllib.request.Request(f"{endpoint}{path}?{query}", body, headers, method=method)
    with direct.open(signed, timeout=TIMEOUT_S) as reply:
        return bytes(reply.read())


def delete_object(endpoint: str, path: str, keys: Mapping[str, str]) -> None:
    """The stand-in deletes only by lists, as Varve does."""
    bucket, key = path.removeprefix("/").split("/", 1)
    listed = f"<Delete><Object><Key>{key}</Key></Object></Delete>".encode()
    signed_request("POST", endpoint, f"/{bucket}/", keys, parameters={"delete": ""}, body=listed)


def stand_in_request(
    cluster: Cluster, method: str, path: str, *, parameters: Mapping[str, str] | None = None, body: bytes | None = None
) -> bytes:
    keys = dict(line.split("=", 1) for line in (cluster.dir / "secrets/store-keys").read_text().splitlines())
    return signed_request(
        method, f"http://{cluster.node('store').address}", path, keys, parameters=parameters, body=body
    )


def put_object(cluster: Cluster, path: str, content: bytes) -> None:
    """`path` begins with the bucket."""
    stand_in_request(cluster, "PUT", "/" + path, body=content)
