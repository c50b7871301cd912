"""Hosts for the nodes: network namespaces around one router, or else addresses on loopback."""

import contextlib
import os
import random
import shutil
import subprocess
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

# Makes its command root of a private network, mount table and process table, all of which end with it.
ISOLATION = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
ISOLATION += ["--map-root-user"] if os.geteuid() else []
NETWORK = "198.18.0"  # Reserved for tests, and seen only inside the namespaces.
ROUTER = f"{NETWORK}.254"
# A namespace inherits these from its machine, and stricter ones leave the router's address unanswered.
PLAIN_ARP = "cd /proc/sys/net/ipv4/conf/all && echo 0 > arp_ignore && echo 0 > arp_announce"
# The cache keeps 256 MB of its disk free.
SMALL_DISK = "320m"


def run(*command: object) -> None:
    subprocess.run(list(map(str, command)), check=True)


def why_no_isolation() -> str | None:
    if not (shutil.which("ip") and shutil.which("unshare")):
        return "iproute2 or unshare is not installed"
    trial = "mount -t tmpfs none /run && ip netns add a && ip link add name trial type veth && ip rule add blackhole"
    result = subprocess.run([*ISOLATION, "sh", "-c", trial], capture_output=True, text=True)
    return f"namespaces are not allowed: {result.stderr.strip()}" if result.returncode else None


class LoopbackHosts:
    def __init__(self, names: Sequence[str]) -> None:
        network = f"127.{random.randrange(100, 250)}.{random.randrange(256)}"
        self.address = {name: f"{network}.{number}" for number, name in enumerate(names, 1)}

    def prefix(self, _: str) -> list[str]:
        return []

    def entered(self, _: str) -> contextlib.AbstractContextManager[None]:
        return contextlib.nullcontext()

    def make_disk(self, folder: Path) -> None:
        folder.mkdir(parents=True)


class IsolatedHosts:
    """Use it only under ISOLATION. The clients run on the router, so no cut keeps them from a coordinator."""

    def __init__(self, names: Sequence[str]) -> None:
        self.address = {name: f"{NETWORK}.{number}" for number, name in enumerate(names, 1)}
        run("mount", "-t", "tmpfs", "none", "/run")
        run("sh", "-c", "ip link set lo up && echo 1 > /proc/sys/net/ipv4/ip_forward")
        run("sh", "-c", PLAIN_ARP)
        for name, address in self.address.items():
            run("ip", "netns", "add", name)
            run(*self.prefix(name), "sh", "-c", PLAIN_ARP)
            run("ip", "link", "add", "name", name, "type", "veth", "peer", "name", "eth0", "netns", name)
            run("ip", "address", "add", ROUTER, "peer", address, "dev", name)
            run("ip", "link", "set", name, "up")
            for step in ("link set lo up", f"address add {address} peer {ROUTER} dev eth0", "link set eth0 up"):
                run("ip", "-n", name, *step.split())
            run("ip", "-n", name, "route", "add", "default", "via", ROUTER)

    def prefix(self, name: str) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{name}"]

    @contextlib.contextmanager
    def entered(self, name: str) -> Iterator[None]:
        """Sockets that this thread opens meanwhile are that host's."""
        with open("/proc/thread-self/ns/net") as own, open(f"/run/netns/{name}") as other:
            os.setns(other, os.CLONE_NEWNET)
            try:
                yield
            finally:
                os.setns(own, os.CLONE_NEWNET)

    def make_disk(self, folder: Path) -> None:
        folder.mkdir(parents=True)
        run("mount", "-t", "tmpfs", "-o", f"size={SMALL_DISK}", "none", folder)

    def set_cut(self, links: Iterable[tuple[str, str]], is_cut: bool) -> None:
        """Silently drops the packets of each (sender, receiver)."""
        verb = "add" if is_cut else "del"
        rules = "".join(f"rule {verb} from {self.address[a]} to {self.address[b]} blackhole\n" for a, b in links)
        subprocess.run(["ip", "-batch", "-"], input=rules, text=True, check=True)
