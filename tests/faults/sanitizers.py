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
FRAME = re.compile(r"#\d+ (.*) \(([^() ]+)\+0x[0-9a-f]+\)")
CLOSING_COUNT = re.compile(r"^ThreadSanitizer: reported \d+ warnings$", re.MULTILINE)
RUNTIMES = ("libtsan.", "libstdc++.", "libc.")
PREBUILT = ("libcrypto.", "libssl.")
# DuckDB is linked in, but built once for all builds: without instrumentation, and so without line numbers.
DUCKDB_OWN = re.compile(r"duckdb.* <null>$")


def environment(folder):
    """The prebuilt protobuf does not annotate its containers, and nodes end by SIGKILL, so leaks cannot be told.

    ThreadSanitizer would change a leaving worker's status even for reports that are left out. The logs have them all.
    """
    log = f"log_path={folder / 'sanitizer'}"
    address = f"{log} exitcode=66 detect_container_overflow=0 detect_leaks=0"
    return {"ASAN_OPTIONS": address, "TSAN_OPTIONS": f"{log} exitcode=0"}


def is_prebuilt(stack):
    place, module = next((frame for frame in FRAME.findall(stack) if not frame[1].startswith(RUNTIMES)), ("", ""))
    return module.startswith(PREBUILT) or bool(DUCKDB_OWN.search(place))


def lies_in_prebuilt_code(report):
    stacks = ACCESS.findall(report)
    return "ThreadSanitizer: data race" in report and bool(stacks) and all(map(is_prebuilt, stacks))


def reports(folder):
    logs = {file: CLOSING_COUNT.sub("", file.read_text()) for file in folder.glob("sanitizer.*")}
    found = [(file, report) for file, log in logs.items() for report in log.split(RULE)]
    return [
        f"{file}:\n{text[:REPORT_LENGTH]}" for file, text in found if text.strip() and not lies_in_prebuilt_code(text)
    ]
