"""Joins several `varve store`s into one, for tables that no host's disk can hold.

Run it on every host, with the same arguments, as that host's --store-endpoint. It redirects each request to the store
that has the object, so the bytes cross the network once. It has no keys: the stores check every signature.
"""

import argparse
import asyncio
import contextlib
import hashlib
import http.client
from dataclasses import dataclass
from http import HTTPStatus
from urllib.parse import parse_qs, quote, unquote, urlsplit
from xml.etree import ElementTree as ET

TIMEOUT_S = 30
PIECE_BYTES = 1 << 20
MOST_KEYS_A_PAGE = 1000
TOKEN_MARK = "after-"  # As the stand-in has it.


@dataclass(frozen=True)
class Request:
    method: str
    target: str
    headers: dict[str, str]

    def send(self, store: str, body: bytes) -> tuple[int, bytes]:
        try:
            with contextlib.closing(http.client.HTTPConnection(store, timeout=TIMEOUT_S)) as connection:
                connection.request(self.method, self.target, body or None, self.headers)
                reply = connection.getresponse()
                return reply.status, reply.read()
        except (OSError, http.client.HTTPException):
            return HTTPStatus.SERVICE_UNAVAILABLE, b""

    def parameter(self, name: str, default: str = "") -> str:
        return parse_qs(urlsplit(self.target).query).get(name, [default])[0]


def merge_pages(pages: list[bytes], most_keys: int) -> bytes:
    """Of listings that were asked for with encoding-type=url."""
    roots = [ET.fromstring(page) for page in pages]
    entries = {unquote(entry.findtext("Key", "")): entry for root in roots for entry in root.findall("Contents")}
    keys = sorted(entries)[:most_keys]
    is_truncated = len(entries) > most_keys or any(root.findtext("IsTruncated") == "true" for root in roots)
    merged = ET.Element("ListBucketResult")
    ET.SubElement(merged, "EncodingType").text = "url"
    merged.extend([entries[key] for key in keys])
    ET.SubElement(merged, "IsTruncated").text = str(is_truncated).lower()
    if is_truncated:
        ET.SubElement(merged, "NextContinuationToken").text = TOKEN_MARK + quote(keys[-1], safe="")
    return bytes(ET.tostring(merged))


@dataclass(frozen=True)
class Router:
    """Only table files are spread. The first store has the log, and all else."""

    stores: list[str]
    files_path: str

    def store_for(self, request: Request) -> str | None:
        """None if it concerns them all."""
        path = urlsplit(request.target).path
        if path.startswith(self.files_path):
            return self.stores[int.from_bytes(hashlib.sha256(path.encode()).digest()) % len(self.stores)]
        is_of_bucket = "/" not in path.strip("/")
        listed = f"{path.rstrip('/')}/{request.parameter('prefix')}"
        meets_files = listed.startswith(self.files_path) or self.files_path.startswith(listed)
        return None if is_of_bucket and meets_files else self.stores[0]

    async def ask_all(self, request: Request, body: bytes) -> tuple[int, bytes]:
        replies = await asyncio.gather(*(asyncio.to_thread(request.send, store, body) for store in self.stores))
        failures = [(status, text) for status, text in replies if status != HTTPStatus.OK or b"<Error>" in text]
        if failures or request.method != "GET":
            return (failures or replies)[0]
        most_keys = min(int(request.parameter("max-keys", str(MOST_KEYS_A_PAGE))), MOST_KEYS_A_PAGE)
        return HTTPStatus.OK, merge_pages([text for _, text in replies], most_keys)

    async def answer(self, reader: asyncio.StreamReader) -> bytes:
        first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
        method, target, _ = first.split()
        headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
        request, length = Request(method, target, headers), int(headers.get("content-length", 0))
        if store := self.store_for(request):
            for done in range(0, length, PIECE_BYTES):
                await reader.readexactly(min(PIECE_BYTES, length - done))
            return f"HTTP/1.1 307 Moved\r\nLocation: http://{store}{target}\r\nContent-Length: 0\r\n\r\n".encode()
        status, text = await self.ask_all(request, await reader.readexactly(length))
        return f"HTTP/1.1 {status} Routed\r\nContent-Length: {len(text)}\r\n\r\n".encode() + text

    async def converse(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                writer.write(await self.answer(reader))

    async def serve(self, port: int) -> None:
        server = await asyncio.start_server(self.converse, "127.0.0.1", port, limit=PIECE_BYTES, backlog=1024)
        await server.serve_forever()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, required=True, help="on loopback")
    parser.add_argument("--store", required=True, metavar="s3://BUCKET/PREFIX", help="as the nodes have it")
    parser.add_argument("stores", nargs="+", metavar="HOST:PORT")
    options = parser.parse_args()
    files_path = options.store.removeprefix("s3:/").rstrip("/") + "/data/"
    asyncio.run(Router(options.stores, files_path).serve(options.port))


if __name__ == "__main__":
    main()
