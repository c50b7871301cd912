"""Replaces functions of the C library in the nodes that a test starts."""

import subprocess


def preloading(source, library, *flags):
    """Compiles the C source, and gives the environment that loads it."""
    subprocess.run(["gcc", "-shared", "-fPIC", *flags, "-xc", "-o", library, "-"], input=source.encode(), check=True)
    return {"LD_PRELOAD": str(library)}
