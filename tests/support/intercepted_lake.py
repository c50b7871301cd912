"""A stand-in store behind a proxy, through which a test sees and answers the requests for the bucket `lake`."""

import contextlib
import http.client
import http.server
import threading
from dataclasses import dataclass

from tests.support.bucket import Bucket

# A new database writes these under meta/reserve, one at a time, after it has begun to serve.
RESERVE_OBJECTS = 17


@dataclass
class Request:
    method: str
    path: str
    headers: dict
    body: bytes


def failure(status, code):
    return status, [], f"<Error><Code>{code}</Code></Error>".encode()


class InterceptedLake:
    """`intercept(request)` gives a status, headers and a body, or None to let the request through."""

    def __init__(self, store_cluster):
        self.bucket = Bucket(store_cluster, "lake")
        self.intercept = lambda request: None
        lake = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            wbufsize = -1

            def serve(self):
                body = self.rfile.read(int(self.headers["Content-Length"] or 0))
                request = Request(self.command, self.path, dict(self.headers), body)
                intercepted = lake.intercept(request) if self.path.startswith("/lake") else None
                status, headers, body = intercepted or lake.forward(request)
                self.send_response_only(status)
                for name, value in headers:
                    if name.lower() != "content-length":
                        self.send_header(name, value)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            do_GET = do_PUT = do_POST = do_DELETE = serve

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler, bind_and_activate=False)
        self.server.request_queue_size = 256
        self.server.handle_error = lambda *_: None
        self.server.server_bind()
        self.server.server_activate()
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def forward(self, request):
        address = self.bucket.endpoint.removeprefix("http://")
        with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as link:
            link.request(request.method, request.path, request.body, request.headers)
            reply = link.getresponse()
            return reply.status, reply.getheaders(), reply.read()

    def cluster_options(self):
        return {
            "env": self.bucket.credentials,
            "store": "s3://intercepted/database",
            "store_endpoint": f"http://127.0.0.1:{self.server.server_port}",
            "copy_from": "s3://lake",
            "copy_to": "s3://lake",
        }

    def put(self, key, content):
        self.bucket.request("PUT", key, body=content.encode() if isinstance(content, str) else content)

    def close(self):
        self.server.shutdown()
        self.server.server_close()
