"""Holds what clients have read in sys.query_history, and found in the store, against what they had sent and deleted."""

import math
from collections import Counter

from tests.promises.excuses import RECOVERY_S, RESTARTS, can_end_a_lease, reaches
from tests.promises.replay import brief

LOST_BY_A_CRASH_S = 10
SAVE_SLACK_S = 5
CLOCK_SLACK_S = 1


def may_miss_a_deletion(fault, erasures):
    return can_end_a_lease(fault) and any(
        fault["start"] < erasure["received"] and erasure["sent"] < fault["end"] + RECOVERY_S for erasure in erasures
    )


def may_be_unsaved(statement, reading, excuses, erasures):
    """Whether its coordinator may have crashed or missed a deletion before it could save it, or have dropped out during
    that reading."""
    faults = [f for f in excuses.near(statement["sent"], reading["received"]) if reaches(f, statement["coordinator"])]
    saved_by = statement["received"] + LOST_BY_A_CRASH_S + SAVE_SLACK_S
    is_delayed = False
    for fault in sorted(faults, key=lambda fault: fault["start"]):
        if not fault["name"].startswith(RESTARTS):
            is_delayed |= fault["start"] < saved_by
            if is_delayed and may_miss_a_deletion(fault, erasures):
                return True
        elif fault["end"] > statement["sent"] and (is_delayed or fault["start"] < saved_by):
            return True
    lately = excuses.near(reading["sent"], reading["received"])
    return any(fault in lately and not fault["name"].endswith("store") for fault in faults)


def readings_breaches(of, excuses):
    sent = {event["settings"]["query_tag"]: event for event in of["read"] if "query_tag" in event["settings"]}
    first_seen = {}
    for reading in sorted((e for e in of["statements"] if "error" not in e), key=lambda event: event["received"]):
        shown = Counter(label for label, *_ in reading["rows"])
        for label, user, state, version in reading["rows"]:
            read = sent[label]
            first_seen.setdefault(label, reading["received"])
            if reading["user"] not in (None, user):
                yield "grants", f"{reading['user']} sees a statement of {user}: {brief(reading)}"
            if shown[label] > 1:
                yield "query history", f"it has a statement {shown[label]} times: {brief(read)}"
            if "error" not in read and (user, state, version) != (read["user"] or "varve", "finished", read["version"]):
                yield "query history", f"it says {user, state, version} of {brief(read)}"
        for label in sent.keys() - shown.keys():
            read = sent[label]
            is_due = reading["since"] + CLOCK_SLACK_S < read["sent"] and read["received"] < reading["sent"]
            if "error" in read or not is_due or reading["user"] not in (None, read["user"]):
                continue
            if first_seen.get(label, math.inf) < reading["sent"] or not may_be_unsaved(
                read, reading, excuses, of["erasure"]
            ):
                yield "query history", f"{brief(reading)} lacks {brief(read)}"


def erasures_breaches(of, excuses):
    quoted = {event["secret"]: event for event in of["control"] if "secret" in event}
    erased = {}
    for event in of["erasure"]:
        if event.get("count") == 1:
            erased[event["secret"]] = event["received"]
        elif "error" not in event and (
            event["count"] or not may_be_unsaved(quoted[event["secret"]], event, excuses, of["erasure"])
        ):
            yield "query history", f"it should have deleted one statement: {brief(event)}"
    for search in of["stored secrets"]:
        if back := [secret for secret in search["found"] if erased.get(secret, math.inf) < search["sent"]]:
            yield "erasure", f"the store has {back} at {search['sent']}"


def history_breaches(of, excuses):
    yield from readings_breaches(of, excuses)
    yield from erasures_breaches(of, excuses)
