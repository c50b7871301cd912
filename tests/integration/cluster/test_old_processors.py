"""The program runs on any x86-64 processor: newer instructions are only in functions that are chosen at run time."""

import re
import subprocess

from tests.support.cluster import default_binary

NEWER = re.compile(
    rb"\t(v[a-z0-9]+|pext|pdep|bzhi|mulx|sh[lr]x|sarx|rorx|andn|bls[ri]|lzcnt|popcnt|movbe|pshufb|round[ps][sd]|crc32) "
)
# Highway's targets, zstd's and xxHash's variants, and Varve's own.
CHOSEN = re.compile(
    rb"N_AVX|N_SS+E[34]|_bmi2|_internal_fast|XXH|HashWithAvx2|RunWide|GatherWide|ScatterWide|OwnerByGroups"
)


def test_newer_instructions_are_only_where_the_processor_is_asked_first():
    users, function = set(), b""
    command = ["objdump", "--disassemble", "--no-show-raw-insn", "--no-addresses", default_binary()]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as listing:
        for line in listing.stdout:
            if line.startswith(b"<"):
                function = line
            elif NEWER.match(line):
                users.add(function)
    assert listing.returncode == 0
    assert any(b"N_AVX2" in name for name in users)
    assert [name for name in users if not CHOSEN.search(name)] == []
