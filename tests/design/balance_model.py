"""How evenly placement groups load a warehouse, for journal/files-and-states.md.

python -m tests.design.balance_model
"""

import numpy as np

TOLERATED = 1.25  # A worker with more than this multiple of the mean load has its hottest group copied.
SEEDS = 5


def group_loads(rng, keys, groups, skew):
    """Keys of random sizes are cut into groups of like size. The nth busiest key has a load of 1 / n ** skew."""
    sizes = rng.lognormal(0, 0.7, keys)
    group_of_key = (np.cumsum(sizes) - sizes) * groups // sizes.sum()
    loads = rng.permutation(1 / np.arange(1, keys + 1) ** skew)
    return np.bincount(group_of_key.astype(int), loads, groups) / loads.sum()


def worker_loads(loads, holders, workers):
    """Scans come in small shares, and each goes to the least loaded holder of its group."""
    share, result, scans = 0.03 / workers, np.zeros(workers), []
    for group, own in enumerate(holders):
        count = int(loads[group] / share) if len(own) > 1 else 0
        result[own[0]] += loads[group] - count * share
        scans += [(number / count, group) for number in range(count)]
    for _, group in sorted(scans):
        result[min(holders[group], key=result.__getitem__)] += share
    return result * workers


def balance(rng, keys, groups, workers, skew):
    """Returns the busiest worker's multiple of the mean without and with copies, and the copies' share of the bytes."""
    loads, ranks = group_loads(rng, keys, groups, skew), rng.random((groups, workers)).argsort(axis=1)
    holders = [[rank[0]] for rank in ranks]
    now = first = worker_loads(loads, holders, workers)
    while now.max() > TOLERATED and sum(map(len, holders)) < 2 * groups + workers:
        for worker in np.flatnonzero(now > TOLERATED):
            held = [group for group, own in enumerate(holders) if worker in own and len(own) < workers]
            hottest = max(held, key=lambda group: loads[group] / len(holders[group]))
            holders[hottest].append(next(w for w in ranks[hottest] if w not in holders[hottest]))
        now = worker_loads(loads, holders, workers)
    return first.max(), now.max(), sum(map(len, holders)) / groups - 1


def moved_share(rng, groups, before, after):
    scores = rng.random((groups, after))
    return np.mean(scores.argmax(axis=1) >= before)


if __name__ == "__main__":
    rng = np.random.default_rng(1)
    print("keys groups workers skew: the worst of", SEEDS, "without copies, with them, and their extra bytes")
    for keys, groups, workers in [(120, 24, 8), (2000, 256, 64), (12000, 2048, 64), (12000, 2048, 512)]:
        for skew in (0, 1):
            plain, copied, extra = np.max([balance(rng, keys, groups, workers, skew) for _ in range(SEEDS)], axis=0)
            print(f"{keys} {groups} {workers} {skew}: {plain:.2f} {copied:.2f} {extra:.0%}")
    for groups in (64, 256, 1024, 4096):
        low, high = np.percentile([moved_share(rng, groups, 64, 96) for _ in range(200)], [5, 95])
        print(f"From 64 to 96 workers, nine times in ten, {low:.0%} to {high:.0%} of {groups} groups move.")
