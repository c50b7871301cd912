"""Which disruptive fault explains which error, as far as the manual allows.

A coordinator's fault explains only its own clients' errors. Pins and uncommitted writes are lost only to a silence near
the lease's length, and never to the store's. Any other error has no excuse once its coordinator has committed again.
"""

LEASE_S = 5
RECOVERY_S = 15
OF_A_LOST_LEASE = ("40001", "58P01", "72000")
OF_A_CLOSED_CONNECTION = ("lost", "57P03")
# A coordinator's sessions end with it, so none is left to miss a pin.
RESTARTS = ("kill all", *(f"{action} coordinator" for action in ("kill", "old", "empty", "corrupt")))


def reaches(fault, coordinator):
    node = fault.get("node", "")
    return not node.startswith("coordinator") or node == f"coordinator-{coordinator}"


def can_end_a_lease(fault):
    """Half is enough: the last renewal came before the fault, and TCP may wait as long again after it."""
    is_silence = not (fault["name"].startswith(RESTARTS) or fault["name"].endswith("store"))
    return is_silence and fault["end"] - fault["start"] > LEASE_S / 2


class Excuses:
    def __init__(self, disruptions, commits):
        """`commits` are the attempts that made a version and were told so."""
        self._disruptions, self._commits = disruptions, commits

    def near(self, start, end):
        return [fault for fault in self._disruptions if fault["start"] <= end and start <= fault["end"] + RECOVERY_S]

    def cover(self, event):
        coordinator = event["coordinator"]
        since = event["idle_since" if event["error"] in OF_A_CLOSED_CONNECTION else "sent"]
        faults = [fault for fault in self.near(since, event["received"]) if reaches(fault, coordinator)]
        if event["error"] in OF_A_LOST_LEASE:
            return any(map(can_end_a_lease, faults))
        earlier = (e for e in self._commits if e["coordinator"] == coordinator and e["received"] < since)
        last_sound = max((commit["sent"] for commit in earlier), default=0)
        return any(fault["end"] >= last_sound for fault in faults)
