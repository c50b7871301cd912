"""Far more heavy queries than one worker can serve. They may be refused; other warehouses' clients may not."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

WAREHOUSE = "crowded"
REFUSALS = ("53000", "53200")
CLIENTS = 200


def keep_asking(user):
    """It rests only at first and after an error, so that a faster worker is asked more."""
    with contextlib.closing(user):
        user.rest(1)
        while not user.recorder.stopping.is_set():
            last_day = user.random.randrange(9999, 10**9)  # So that no kept result serves it.
            if not user.read(["windows", 0, last_day, 0], warehouse=WAREHOUSE):
                user.rest(1)


def overload(new_user):
    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(keep_asking, (new_user(f"crowd {number}") for number in range(CLIENTS))))
