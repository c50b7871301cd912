"""HTTPS in front of a plain server, on loopback."""

import asyncio
import contextlib
import ssl
import subprocess
import sys
from pathlib import Path


def make_certificate(folder, name, address="127.0.0.1"):
    """Returns the file with the certificate. Its key lies beside it."""
    command = f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -days 2 -subj /CN={name}"
    command += f" -addext subjectAltName=IP:{address} -keyout {name}.key -out {name}.crt"
    subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)
    return folder / f"{name}.crt"


async def pump(source, target):
    with contextlib.suppress(OSError):
        while data := await source.read(1 << 18):
            target.write(data)
            await target.drain()
    target.close()


async def serve(address, certificate):
    """Prints its port, and ends with its standard input, so it cannot outlive the test."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, certificate.with_suffix(".key"))

    async def link(reader, writer):
        inner_reader, inner_writer = await asyncio.open_connection(*address.split(":"))
        await asyncio.gather(pump(reader, inner_writer), pump(inner_reader, writer))

    server = await asyncio.start_server(link, "127.0.0.1", 0, ssl=context, backlog=4096)
    print(server.sockets[0].getsockname()[1], flush=True)
    await asyncio.to_thread(sys.stdin.read)


@contextlib.contextmanager
def tls_proxy(address, certificate):
    """Yields the URL."""
    # Linux may share a busy core out by session. Each node has its own, and would starve a proxy in that of all tests.
    command = [sys.executable, "-P", __file__, address, certificate]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, start_new_session=True, **pipes) as proxy:
        try:
            yield f"https://127.0.0.1:{int(proxy.stdout.readline())}"
        finally:
            proxy.kill()


if __name__ == "__main__":
    asyncio.run(serve(sys.argv[1], Path(sys.argv[2])))
