"""Usage: python -m tests.stored_formats.republished ARCHIVE

Saves a database in which 0.3.0 has rebuilt tables at random, in a checkpoint and in the log after it. The table
`histories` has the model of each history, so that a test can go on with it.
"""

import functools
import random
import sys

from tests.stored_formats.make import save
from tests.support.rebuild_model import History
from tests.support.sessions import commit


def fill(db, seeds, steps):
    for seed in seeds:
        history = History(f"h{seed}")
        db.execute(f"SET search_path = {history.schema}")
        list(history.play(random.Random(seed), functools.partial(commit, db), steps))
        db.execute(f"RESET search_path; INSERT INTO histories VALUES ({seed}, '{history.saved()}')")


def checkpointed(db):
    db.execute("CREATE TABLE counted (n INTEGER); CREATE TABLE histories (seed INTEGER, saved TEXT)")
    fill(db, range(6), 12)


if __name__ == "__main__":
    save(sys.argv[1], checkpointed, lambda db: fill(db, range(6, 8), 8))
