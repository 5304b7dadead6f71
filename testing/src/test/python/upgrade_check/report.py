"""Counts checks. A failed check does not end the run."""

import time
import traceback

_start_time = time.monotonic()
_results = []


def print_line(text):
    print(f"{time.monotonic() - _start_time:6.1f} {text}", flush=True)


def check(name, has_passed, detail=""):
    _results.append(bool(has_passed))
    print_line(f"ok    {name}" if has_passed else f"FAIL  {name}: {str(detail)[-1500:]}")


def check_equal(name, actual, expected):
    if isinstance(expected, (dict, set)) and actual != expected:
        actual, expected = (
            dict.fromkeys(value, True) if isinstance(value, set) else value for value in (actual, expected)
        )
        keys = [key for key in actual.keys() | expected.keys() if actual.get(key) != expected.get(key)]
        examples = [f"{key}: {actual.get(key)} instead of {expected.get(key)}"[:400] for key in keys[:3]]
        check(name, False, f"{len(keys)} of {len(expected)} differ, such as {examples}")
    else:
        check(name, actual == expected, f"{str(actual)[:700]} instead of {str(expected)[:700]}")


def run_checks(*functions):
    for function in functions:
        try:
            function()
        except Exception:
            check(function.__name__, False, traceback.format_exc())


def print_summary():
    print_line(f"{_results.count(True)} checks passed, {_results.count(False)} failed")
    return 0 if all(_results) else 1
