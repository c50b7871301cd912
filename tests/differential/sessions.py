"""Connections whose answers are rows of text, or else the error."""

import contextlib
import random

import psycopg
from psycopg.types.string import TextLoader

from tests.differential.tables import with_ghosts
from tests.support.short_cuts import BOTH_WAYS, SHORT_CUTS, USUAL

VARVE_TIMEOUT_S = 120

# Each query runs under a random choice of these.
SETTINGS = {
    "force_exchange": ["off", "off", "shuffle", "shuffle", "broadcast"],
    "pruning": ["on", "on", "off"],
    "fused_kernels": ["on", "on", "off"],
    "result_reuse": ["on", "off"],
}
NO_SHORT_CUTS = {"optimizer": "off", "pruning": "off", "fused_kernels": "off", "result_reuse": "off"}


def random_settings(seed, number):
    rng = random.Random(f"settings {seed} {number}")
    return {name: rng.choice(values) for name, values in SETTINGS.items()}


def as_statements(settings):
    return "; ".join(f"SET {name} = '{value}'" for name, value in settings.items())


class Session(psycopg.Connection):
    @classmethod
    def open(cls, dsn, timeout_s=VARVE_TIMEOUT_S):
        session = cls.connect(dsn, autocommit=True, cursor_factory=psycopg.RawCursor, prepare_threshold=None)
        for type in session.adapters.types:
            session.adapters.register_loader(type.oid, TextLoader)
        session.settings = {}
        session.set({"statement_timeout": f"{timeout_s}s"})
        return session

    def set(self, settings):
        if changes := {name: value for name, value in settings.items() if self.settings.get(name) != value}:
            self.execute(as_statements(changes))
            self.settings |= changes

    def answer(self, sql, parameters=(), settings=None):
        try:
            self.set(settings or {})
            return self.execute(sql, parameters or None).fetchall()
        except psycopg.Error as error:
            return error

    def both_ways(self, ask):
        """Gives what `ask` does with all short cuts forbidden, and then with all forced."""
        answers = []
        for way in BOTH_WAYS:
            self.set({SHORT_CUTS: way})
            answers.append(ask())
        self.set({SHORT_CUTS: USUAL})
        return answers


class VarveSession(Session):
    """For statements in DuckDB's SQL."""

    @classmethod
    def open(cls, dsn):
        return super().open(psycopg.conninfo.make_conninfo(dsn, options="-c dialect=duckdb"))

    def load(self, table):
        self.execute(f"DROP TABLE IF EXISTS {table.name}")
        for statement, rows in table.statements:
            if table.has_ghosts and table.versions:
                self.execute(with_ghosts(statement))
                self.execute(f"SET masks = always; DELETE FROM {table.name} WHERE id IS NULL")
            else:
                self.execute(statement)
            table.versions.append((int(self.info.parameter_status("varve.version")), rows))
            if len(table.versions) == 1:
                self.execute(f"ALTER TABLE {table.name} SET ({table.options})")

    def drop(self, tables):
        with contextlib.suppress(psycopg.OperationalError):  # The coordinator may have crashed.
            for table in tables:
                self.execute(f"DROP TABLE {table.name}")

    def ask(self, query, comment=""):
        return self.answer(query.sql + comment, query.parameters, {"TimeZone": query.time_zone})

    def ask_with_reuse(self, query):
        """The second is answered by the kept result, and the third, whose text is new, by partial results."""
        comments = ["", "", " -- again"] if self.settings["result_reuse"] == "on" else [""]
        return [self.ask(query, comment) for comment in comments]
