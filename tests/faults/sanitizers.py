"""Collects the nodes' sanitizer reports.

Prebuilt libraries are not instrumented, so ThreadSanitizer cannot see their atomics, and reports races inside them that
are none. Its own suppressions match any frame, and would hide races in Varve's code that DuckDB calls. So the reports
are filtered here, by who made the accesses.
"""

import re
import subprocess

RULE = "==================\n"
REPORT_LENGTH = 8_000
ACCESS = re.compile(
    r"^  (?:previous )?(?:atomic )?(?:read|write) of size.*\n((?:    #.*\n)*)", re.MULTILINE | re.IGNORECASE
)
FRAME = re.compile(r"#\d+ (.*) \(([^() ]+)\+0x[0-9a-f]+\)")
CLOSING_COUNT = re.compile(r"^ThreadSanitizer: reported \d+ warnings$", re.MULTILINE)
RUNTIMES = ("libtsan.", "libstdc++.", "libc.")
PREBUILT = ("libcrypto.", "libssl.")
# DuckDB is linked in, but built once for all builds, without instrumentation or line numbers. It shares the standard
# library's inline code with Varve, so an access there is judged by its caller.
NO_LINE = " <null>"
STANDARD_HEADERS = "/include/c++/"
# libstdc++ counts an exception's owners, unseen, and the last of them frees it.
FREES_EXCEPTION = re.compile(r"\A(?:    #.*\(lib(?:tsan|stdc\+\+)\..*\n)*    #\d+ \S*exception_ptr::_M_release\(")


def environment(folder):
    """The prebuilt protobuf does not annotate its containers, and nodes end by SIGKILL, so leaks cannot be told.

    ThreadSanitizer would change a leaving worker's status even for reports that are left out. The logs have them all.
    """
    log = f"log_path={folder / 'sanitizer'}"
    address = f"{log} exitcode=66 detect_container_overflow=0 detect_leaks=0"
    return {"ASAN_OPTIONS": address, "TSAN_OPTIONS": f"{log} exitcode=0"}


def is_sanitized(binary):
    """Whether the program was built with a sanitizer, under which a sort takes up to twenty times the CPU."""
    return bool(re.search(r"lib[at]san", subprocess.check_output(["ldd", binary], text=True)))


def is_duckdbs(place):
    # Its own copies of the standard library's functions may not name it.
    return place.endswith(NO_LINE) and "varve::" not in place and ("duckdb" in place or "std::" in place)


def is_prebuilt(stack):
    for place, module in FRAME.findall(stack):
        if not module.startswith(RUNTIMES) and STANDARD_HEADERS not in place:
            return module.startswith(PREBUILT) or is_duckdbs(place)
    return False


def lies_in_prebuilt_code(report):
    stacks = ACCESS.findall(report)
    if "ThreadSanitizer: data race" not in report or not stacks:
        return False
    frees_error_of_call = FREES_EXCEPTION.match(stacks[0]) and "~PendingCall" in stacks[0] and "Previous read" in report
    return all(map(is_prebuilt, stacks)) or bool(frees_error_of_call)


def reports(folder):
    logs = {file: CLOSING_COUNT.sub("", file.read_text()) for file in folder.glob("sanitizer.*")}
    found = [(file, report) for file, log in logs.items() for report in log.split(RULE)]
    return [
        f"{file}:\n{text[:REPORT_LENGTH]}" for file, text in found if text.strip() and not lies_in_prebuilt_code(text)
    ]
