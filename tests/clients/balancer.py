"""Usage: balancer.py FIRST LATER. Prints its port, then relays one connection to port FIRST and the rest to LATER."""

import contextlib
import itertools
import select
import socket
import socketserver
import sys

ports = itertools.chain([sys.argv[1]], itertools.repeat(sys.argv[2]))


def relay(client, *_):
    with socket.create_connection(("127.0.0.1", next(ports))) as server, contextlib.suppress(ConnectionError):
        while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
            (server if source is client else client).sendall(data)


with socketserver.ThreadingTCPServer(("127.0.0.1", 0), relay) as balancer:
    print(balancer.server_address[1], flush=True)
    balancer.serve_forever()
