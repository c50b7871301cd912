"""When a read by time may be refused as being in doubt, judged only by what clients saw."""

PROMPT_S = 1.5
FOLLOW_UP_S = 4  # By then a slot has followed a commit and said that it was shown, with slack for its write.


def may_be_in_doubt(message, moment, committed, first_seen, disruptions, clock_error):
    """`committed` and `first_seen` are of the last commit by that moment. Each disruption is the start and the end of
    a fault that may have reached the replicas or the store."""
    if "may have missed the commit" not in (message or "") or moment <= committed:
        return False
    if first_seen + clock_error > max(moment, committed + PROMPT_S):
        return True
    # The replicas may have been lost before they could log when it was shown.
    return any(start < committed + FOLLOW_UP_S and moment < end for start, end in disruptions)
