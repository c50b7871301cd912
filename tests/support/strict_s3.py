"""An S3 in memory with the demands of real buckets, and the services that give a role its keys, all on one port."""

import base64
import hashlib
import json
import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, quote, unquote, urlsplit

BUCKET = "locked"
WEB_TOKEN = "a+web/token"
ENCODED = "<EncodingType>url</EncodingType>"


class StrictS3(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.endpoint = f"http://{{bucket}}.localhost:{self.server_port}"
        self.objects, self.lock = {}, threading.Lock()
        self.generation = 0  # Only its keys are taken.
        self.throttles_the_log = False
        self.moved = False
        self.life_of_keys_s = 2
        self.answers = threading.Event()  # While it is clear, the store is silent, but the role's service is not.
        self.answers.set()

    def keys(self):
        expiration = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + self.life_of_keys_s))
        token = f"token-{self.generation}"
        return {"AccessKeyId": "a", "SecretAccessKey": "s", "Expiration": expiration}, token


def error(status, code, message=""):
    return status, f"<Error><Code>{code}</Code><Message>{message}</Message></Error>"


class Handler(BaseHTTPRequestHandler):
    def serve(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        is_for_store = ".localhost" in self.headers["Host"]
        if is_for_store:
            self.server.answers.wait()
        with self.server.lock:
            status, content = (self.store if is_for_store else self.role)(body)
        content = content.encode() if isinstance(content, str) else content
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        if status == 307:
            self.send_header("Location", f"http://{BUCKET}.moved.localhost:{self.server.server_port}{self.path}")
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = serve

    def log_message(self, *_):
        pass

    def role(self, body):
        keys, token = self.server.keys()
        if dict(parse_qsl(body.decode())).get("WebIdentityToken") == WEB_TOKEN:
            fields = "".join(f"<{name}>{value}</{name}>" for name, value in (keys | {"SessionToken": token}).items())
            result = "AssumeRoleWithWebIdentityResult"
            return 200, f"<Response><{result}><Credentials>{fields}</Credentials></{result}></Response>"
        if (self.command, self.path) == ("PUT", "/latest/api/token"):
            return 200, "session"
        if self.headers["X-aws-ec2-metadata-token"] != "session":
            return 401, ""
        return 200, json.dumps(keys | {"Token": token}) if self.path.endswith("/analyst") else "analyst"

    def store(self, body):
        server, url = self.server, urlsplit(self.path)
        key, query = unquote(url.path[1:]), dict(parse_qsl(url.query))
        if not self.headers["Host"].startswith(BUCKET + "."):
            return error(404, "NoSuchBucket")
        if server.moved and ".moved." not in self.headers["Host"]:
            return error(307, "TemporaryRedirect")
        if self.headers["x-amz-security-token"] != server.keys()[1]:
            return error(400, "ExpiredToken")
        if self.command == "PUT":
            return self.put(key, body)
        if self.command == "POST":
            for doomed in re.findall("<Key>(.*?)</Key>", body.decode()):
                server.objects.pop(doomed, None)
            return 200, "<DeleteResult/>"
        if not key:
            keys = [
                k for k in sorted(server.objects) if k.startswith(query["prefix"]) and k > query.get("start-after", "")
            ]
            entries = [f"<Contents><Key>{quote(k)}</Key><Size>{len(server.objects[k])}</Size></Contents>" for k in keys]
            return 200, f"<ListBucketResult>{ENCODED}{''.join(entries[: int(query['max-keys'])])}</ListBucketResult>"
        if key not in server.objects:
            return error(404, "NoSuchKey")
        if wanted := re.match(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            return 206, server.objects[key][int(wanted[1]) : int(wanted[2]) + 1]
        return 200, server.objects[key]

    def put(self, key, body):
        server = self.server
        if self.headers["Content-MD5"] != base64.b64encode(hashlib.md5(body).digest()).decode():
            return error(400, "InvalidRequest", "Content-MD5 OR x-amz-checksum- HTTP header is required")
        if server.throttles_the_log and "/meta/log/" in key:
            return error(400, "Throttling")
        if self.headers["If-None-Match"] and key in server.objects:
            return error(412, "PreconditionFailed")
        server.objects[key] = body
        return 200, ""
