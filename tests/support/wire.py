"""The messages of PostgreSQL's protocol, for tests that must choose each one."""

import contextlib
import os
import socket
import struct


def message(kind, body=b""):
    return kind + struct.pack("!i", len(body) + 4) + body


SYNC, FLUSH, COPY_DONE = message(b"S"), message(b"H"), message(b"c")


def query(text):
    return message(b"Q", f"{text}\0".encode())


def parse(text, name="", types=()):
    return message(b"P", f"{name}\0{text}\0".encode() + struct.pack(f"!h{len(types)}i", len(types), *types))


def bind(*values, statement="", portal=""):
    """The values and the results are text."""
    sized = b"".join(struct.pack("!i", len(value)) + value for value in values)
    return message(b"B", f"{portal}\0{statement}\0".encode() + struct.pack("!hh", 0, len(values)) + sized + bytes(2))


def describe(kind, name=""):
    return message(b"D", f"{kind}{name}\0".encode())


def execute(portal=""):
    return message(b"E", f"{portal}\0".encode() + bytes(4))


class Wire:
    """Speaks on the socket of a psycopg connection that has logged in without TLS."""

    def __init__(self, connection):
        self._stack = contextlib.ExitStack()
        self._stack.enter_context(contextlib.closing(connection))
        self._socket = self._stack.enter_context(socket.socket(fileno=os.dup(connection.pgconn.socket)))
        self._socket.settimeout(120)
        self._answers = self._stack.enter_context(self._socket.makefile("rb"))

    def close(self):
        self._stack.close()

    def send(self, *messages):
        self._socket.sendall(b"".join(messages))

    def say(self, *messages, until="Z"):
        """Gives a word for each answer up to the first of the type `until`: its type, and an SQLSTATE or a value."""
        self.send(*messages)
        words = []
        while not words or words[-1][0] != until:
            kind, size = struct.unpack("!ci", self._answers.read(5))
            body = self._answers.read(size - 4)
            if kind == b"E":
                words.append(next(f"E({field[1:].decode()})" for field in body.split(b"\0") if field[:1] == b"C"))
            elif kind == b"D":
                words.append(f"D({body[6 : 6 + struct.unpack_from('!i', body, 2)[0]].decode()})")
            elif kind not in b"SN":
                words.append(kind.decode())
        return " ".join(words)
