"""An OpenID Connect issuer on loopback. OpenSSL's command makes its keys and signatures."""

import base64
import http.server
import json
import subprocess
import threading
import time

AUDIENCE = "warehouse"


def encoded(content):
    data = content if isinstance(content, bytes) else json.dumps(content).encode()
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def openssl(*arguments, given=b""):
    return subprocess.run(["openssl", *arguments], input=given, capture_output=True, check=True).stdout


class Key:
    def __init__(self, folder, name, algorithm="RS256"):
        self.name, self.algorithm, self.file = name, algorithm, folder / f"{name}.pem"
        if algorithm == "RS256":
            openssl("genrsa", "-out", self.file, "2048")
            modulus = bytes.fromhex(openssl("rsa", "-in", self.file, "-noout", "-modulus").decode().partition("=")[2])
            self.public = {"kid": name, "kty": "RSA", "use": "sig", "n": encoded(modulus), "e": "AQAB"}
        else:
            openssl("ecparam", "-name", "prime256v1", "-genkey", "-out", self.file)
            point = openssl("ec", "-in", self.file, "-pubout", "-outform", "DER")[-64:]
            self.public = {"kid": name, "kty": "EC", "crv": "P-256", "x": encoded(point[:32]), "y": encoded(point[32:])}

    def sign(self, data):
        signature = openssl("dgst", "-sha256", "-sign", self.file, given=data)
        if self.algorithm == "RS256":
            return signature
        # OpenSSL gives two numbers in DER, and a token has each in 32 bytes.
        end = 4 + signature[3]
        return b"".join(int.from_bytes(number).to_bytes(32) for number in (signature[4:end], signature[end + 2 :]))


class Issuer:
    """It publishes `keys`, and signs with the first. While `is_away`, it answers with errors."""

    def __init__(self, folder):
        self.keys = [Key(folder, "first")]
        self.is_away = False
        issuer = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                pages = {
                    "/realm/.well-known/openid-configuration": {"issuer": issuer.url, "jwks_uri": f"{issuer.url}/keys"},
                    "/realm/keys": {"keys": [key.public for key in issuer.keys]},
                }
                self.send_response_only(503 if issuer.is_away else 200)
                self.end_headers()
                self.wfile.write(json.dumps(pages[self.path]).encode())

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server.server_port}/realm"
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def token(self, user, *, key=None, header=None, sign=None, **changes):
        """A claim that is None is left out."""
        key = key or self.keys[0]
        claims = {"iss": self.url, "aud": AUDIENCE, "sub": f"id of {user}", "email": user, "groups": ["bi"]}
        claims |= {"exp": int(time.time()) + 3600} | changes
        claims = {name: value for name, value in claims.items() if value is not None}
        signed = f"{encoded({'alg': key.algorithm, 'kid': key.name} | (header or {}))}.{encoded(claims)}"
        return f"{signed}.{encoded((sign or key.sign)(signed.encode()))}"

    def close(self):
        self.server.shutdown()
        self.server.server_close()
