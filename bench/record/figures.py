"""Turns what was measured into the rows of the table, and the details that go with it."""

from dataclasses import dataclass

from bench.harness.portal import costs
from bench.harness.portal.holding import latency, percentile
from bench.harness.portal.traffic import Traffic
from bench.harness.portal.writes import Write
from tools.local_cluster import Cluster


@dataclass(frozen=True)
class Trial:
    """One open loop."""

    rate: float
    traffic: Traffic
    why_not: str | None  # It is None if the rate held.
    query_costs: list[costs.Cost]

    def __str__(self) -> str:
        seconds = self.traffic.end - self.traffic.start
        verdict = f"failed within {seconds:.0f} s: {self.why_not}" if self.why_not else f"held for {seconds:.0f} s"
        return f"{self.rate:.0f} a second {verdict}"


def of_settling(load_s: float, traffic: Traffic) -> dict[str, str]:
    starts = [traffic.start + second for second in range(0, round(traffic.end - traffic.start), 60)]
    rates = (traffic.rate(start, min(start + 60, traffic.end)) for start in starts)
    return {"Load, s": f"{load_s:.0f}", "Rate in each minute of settling": " ".join(f"{rate:.0f}" for rate in rates)}


def of_storage(cluster: Cluster) -> dict[str, str]:
    sizes = [cluster.sql(f"SELECT coalesce(sum(bytes), 0) FROM sys.{files}")[0][0] for files in ("files", "derived")]
    return {"Stored GB: tables + derived": " + ".join(f"{float(size) / 1e9:.2f}" for size in sizes)}


def layout(cluster: Cluster) -> str:
    orders = cluster.sql("SELECT table_name, file_count, cluster_by FROM sys.tables WHERE cluster_by <> '' ORDER BY 1")
    derived = cluster.sql("SELECT table_name, kind, count(*) FROM sys.derived GROUP BY 1, 2 ORDER BY 1, 2")
    parts = [f"{table} has {files} files by {order}" for table, files, order in orders]
    parts += [f"{table} has {count} of the kind {kind}" for table, kind, count in derived]
    return f"Layout: {'; '.join(parts) or 'as loaded'}."


def cpu_by_role(traffic: Traffic) -> str:
    cores = dict(traffic.usage.cores_used)
    parts = [cores.pop("worker", 0), cores.pop("coordinator", 0), sum(cores.values())]
    return " + ".join(f"{1000 * part / max(traffic.rate(), 1e-9):.1f}" for part in parts)


def use_of_cores(traffic: Traffic) -> str:
    return ", ".join(f"{share:.0%} {state}" for state, share in traffic.usage.core_states.items())


def of_writes(writes: list[Write]) -> str:
    rows: list[list[object]] = [["Write", "Made", "Refused", "Every, s", "Median, s", "Longest, s"]]
    for kind in sorted({write.kind for write in writes}):
        own = [write for write in writes if write.kind == kind]
        times = [write.acknowledged - write.began for write in own if write.version]
        period = (own[-1].began - own[0].began) / max(len(own) - 1, 1)
        seconds = (period, percentile(times, 0.5), percentile(times, 1))
        rows.append([kind, len(times), len(own) - len(times), *(f"{one:.1f}" for one in seconds)])
    refusals = sorted({f"A {write.kind} was refused: {write.refusal}" for write in writes if write.refusal})
    return "\n\n".join([costs.markdown(rows), *refusals])


@dataclass(frozen=True)
class Run:
    """Rates count only answers. The shapes in `unanswered` are sent like any other, but have no part in the latencies
    or in whether a rate holds, and the table says so."""

    closed: Traffic
    closed_costs: list[costs.Cost]
    without_reuse: Traffic
    trials: list[Trial]
    unanswered: dict[str, str]
    writes: list[Write]

    def _latencies(self, traffic: Traffic) -> str:
        replies = [reply for reply in traffic.measured if reply.query.shape not in self.unanswered]
        return " / ".join(f"{1000 * latency(replies, share):.0f}" for share in (0.5, 0.99))

    def _holding(self) -> dict[str, str]:
        if not self.trials:
            return {}
        last = self.trials[-1]
        holds = f"not {last.rate:.0f}" if last.why_not else f"{last.traffic.rate():.0f}"
        return {
            "Rate that holds": "none, as shapes are refused" if self.unanswered else holds,
            "The same, on the shapes that are answered": holds,
            "At that rate, p50 / p99, ms": self._latencies(last.traffic),
        }

    def column(self) -> dict[str, str]:
        sent = self.closed.measured
        unanswered = sum(reply.query.shape in self.unanswered for reply in sent)
        refused = sum(bool(reply.outcome.error) and reply.query.shape not in self.unanswered for reply in sent)
        loops = [self.closed, self.without_reuse, *(trial.traffic for trial in self.trials)]
        return {
            **self._holding(),
            "Closed loop, answers a second": f"{self.closed.rate():.0f}",
            "Its p50 / p99, ms": self._latencies(self.closed),
            "Its CPU a query, ms: workers + coordinator + rest": cpu_by_role(self.closed),
            "Closed loop with reuse off": f"{self.without_reuse.rate():.0f}",
            "Shapes that are refused, and their queries": f"{len(self.unanswered)} ({unanswered / len(sent):.1%})",
            "Other refusals in the closed loop": str(refused),
            "Peak memory, GB": f"{max(traffic.usage.peak_memory_bytes for traffic in loops) / 1e9:.1f}",
        }

    def details(self) -> str:
        parts = [f"Refused: {shape}: {error.splitlines()[0][:160]}" for shape, error in sorted(self.unanswered.items())]
        parts += [f"In the closed loop, Varve's cores were {use_of_cores(self.closed)}."]
        parts += [costs.by_shape(self.closed_costs, self.closed.measured)]
        if self.trials:
            last = self.trials[-1]
            parts += [
                f"Open loops: {'; '.join(map(str, self.trials))}. In the last, the cores were "
                f"{use_of_cores(last.traffic)}, and a query took {cpu_by_role(last.traffic)} ms of CPU."
            ]
        parts += [
            costs.by_speed(self.trials[-1].query_costs if self.trials else self.closed_costs),
            of_writes(self.writes),
        ]
        return "\n\n".join(parts)


def table(columns: dict[str, list[dict[str, str]]]) -> str:
    """`columns` has each portal's runs. A cell lists their figures in turn, or one if all are the same."""

    def cell(figures: list[str]) -> str:
        return figures[0] if len(set(figures)) == 1 else "; ".join(figures)

    labels = next(iter(columns.values()))[0]
    rows = [[label, *(cell([run[label] for run in runs]) for runs in columns.values())] for label in labels]
    return costs.markdown([["", *columns], *rows])
