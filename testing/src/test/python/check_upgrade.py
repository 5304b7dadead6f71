#!/usr/bin/env python3
"""Upgrades clusters of an earlier release to this build by the changelog's steps, and checks the result.

The documented programs use the default ports, so the script runs in its own network and mount namespaces.
It needs root, JAVA_HOME, and an interpreter with the Python client's dependencies. See docs/internals/upgrades.md.
"""

import argparse
import os
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True

from upgrade_check import documented_programs, loaded_cluster, public_names, report
from upgrade_check.processes import Release

NAMESPACE_VARIABLE = "UPGRADE_CHECK_IN_NAMESPACE"
PARTS = ["data", "programs", "names"]


def enter_namespaces():
    """The end of the PID namespace also ends every node. /dev/shm holds the nodes' witnesses."""
    setup = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"'
    unshare = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
    command = [*unshare, "bash", "-c", setup + "; exit $?", "bash", sys.executable, *sys.argv]
    environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
    return subprocess.call(command, env=environment | {NAMESPACE_VARIABLE: "1"})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_checkout", type=Path, help="a checkout of the earlier release")
    parser.add_argument("output_directory", type=Path, help="a new directory for data and logs")
    parser.add_argument("--old-installation", type=Path, help="default: the build of old_checkout")
    parser.add_argument("--new-installation", type=Path, help="default: the build of this checkout")
    parser.add_argument("--kill", action="store_true", help="stop the old nodes with SIGKILL")
    parser.add_argument(
        "--skip-expiry", action="store_true", help="do not wait for TTLs, which takes 10 minutes after 0.1.0"
    )
    parser.add_argument("--edge-count", type=int, default=200_000)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS)
    options = parser.parse_args()
    old = Release(options.old_checkout, options.old_installation)
    new = Release(Path(__file__).resolve().parents[4], options.new_installation)
    if NAMESPACE_VARIABLE not in os.environ:
        return enter_namespaces()

    directory = options.output_directory.resolve()
    directory.mkdir(parents=True)
    os.chdir(directory)
    if "data" in options.parts:
        loaded_cluster.check_upgrade(
            old, new, directory / "data", options.edge_count, options.kill, options.skip_expiry
        )
    if "programs" in options.parts:
        documented_programs.check_programs(old, new, directory / "programs")
    if "names" in options.parts:
        public_names.check_names(old, new)
    return report.print_summary()


sys.exit(main())
