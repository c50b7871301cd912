"""Collects the nodes' sanitizer reports.

Prebuilt libraries are not instrumented, so ThreadSanitizer cannot see their atomics, and reports races inside them that
are none. Its own suppressions match any frame, and would hide races in Varve's code that DuckDB calls. So the reports
are filtered here, by who made the accesses.
"""

import re

RULE = "==================\n"
REPORT_LENGTH = 8_000
ACCESS = re.compile(
    r"^  (?:previous )?(?:atomic )?(?:read|write) of size.*\n((?:    #.*\n)*)", re.MULTILINE | re.IGNORECASE
)
MODULE = re.compile(r"\(([^() ]+)\+0x[0-9a-f]+\)")
RUNTIMES = ("libtsan.", "libstdc++.", "libc.")
PREBUILT = ("libduckdb.", "libcrypto.", "libssl.")
# Copies of a std::runtime_error share their message, and the prebuilt libstdc++ counts the references.
FREES_SHARED_MESSAGE = re.compile(r"\A    #0 operator delete.*\n(.*\(libstdc.*\n)*.*~runtime_error\(\).*\(libstdc")


def environment(folder):
    """The prebuilt protobuf does not annotate its containers, and nodes end by SIGKILL, so leaks cannot be told."""
    common = f"log_path={folder / 'sanitizer'} exitcode=66"
    return {"ASAN_OPTIONS": f"{common} detect_container_overflow=0 detect_leaks=0", "TSAN_OPTIONS": common}


def is_prebuilt(stack):
    module = next((name for name in MODULE.findall(stack) if not name.startswith(RUNTIMES)), "")
    return module.startswith(PREBUILT)


def frees_a_message_that_was_only_read(report):
    """The message never changes, so a race with any other write, even the one that made it, is real."""
    others = [access[0] for access in ACCESS.finditer(report) if not FREES_SHARED_MESSAGE.match(access[1])]
    return len(ACCESS.findall(report)) == 2 and len(others) == 1 and "read of size" in others[0].lower()


def lies_in_prebuilt_code(report):
    stacks = ACCESS.findall(report)
    if "ThreadSanitizer: data race" not in report or not stacks:
        return False
    return all(map(is_prebuilt, stacks)) or frees_a_message_that_was_only_read(report)


def reports(folder):
    found = [(file, report) for file in folder.glob("sanitizer.*") for report in file.read_text().split(RULE)]
    return [
        f"{file}:\n{text[:REPORT_LENGTH]}" for file, text in found if text.strip() and not lies_in_prebuilt_code(text)
    ]
