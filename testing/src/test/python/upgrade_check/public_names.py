"""Checks that the changelog names each setting, option and protobuf field that the old release had and the new one lacks."""

import re
import sys
from pathlib import Path

from google.protobuf.descriptor_pb2 import FileDescriptorSet

from .processes import require_success, run_process
from .report import check_equal, print_line


def read_settings(release):
    return dict(
        re.findall(r"^([\w.]+): *(.*)", require_success(run_process([release.launcher, "settings"])), re.MULTILINE)
    )


def read_options(release, command=()):
    """Returns (command, option) pairs. The options of benchmarks are no interface."""
    help_text = run_process([release.launcher, *command, "--help"]).stdout
    usage, _, subcommands = help_text.partition("\nCommands:\n")
    options = {
        (" ".join(command), option) for option in re.findall(r"^ +(?:-\w, )?(--[\w\[\]-]+)", usage, re.MULTILINE)
    }
    for name in set(re.findall(r"^  ([a-z][\w-]+)", subcommands.split("\n\n")[0], re.MULTILINE)) - {
        "help",
        "bench",
        "raftgraph",
    }:
        options |= read_options(release, (*command, name))
    return options


def read_protobuf_names(release):
    """Returns (definition, name) pairs."""
    directory = release.checkout / "protocol/src/main/protobuf"
    files = directory.glob("raftgraph/v1/*.proto")
    require_success(
        run_process([sys.executable, "-m", "grpc_tools.protoc", f"-I{directory}", "-odescriptors.bin", *files])
    )
    names = set()

    def add_types(scope, messages, enums):
        for enum in enums:
            names.update((f"{scope}{enum.name} {value.number}", value.name) for value in enum.value)
        for message in messages:
            names.update(
                (f"{scope}{message.name} {field.number} {field.label} {field.type} {field.type_name}", field.name)
                for field in message.field
            )
            add_types(f"{scope}{message.name}.", message.nested_type, message.enum_type)

    for file in FileDescriptorSet.FromString(Path("descriptors.bin").read_bytes()).file:
        add_types("", file.message_type, file.enum_type)
        for service in file.service:
            names.update(
                (f"{service.name} {method.input_type} {method.output_type}", method.name) for method in service.method
            )
    return names


def check_names(old, new):
    changelog = (new.checkout / "CHANGELOG.md").read_text().split(f"\n## {old.version}\n")[0]
    old_settings, new_settings = read_settings(old), read_settings(new)
    for name, value in old_settings.items():
        if new_settings.get(name, value) != value:
            print_line(f"the default of {name} has changed from {value} to {new_settings[name]}")
    names_by_kind = {
        "settings": [{("setting", name) for name in settings} for settings in (old_settings, new_settings)],
        "options": [read_options(old), read_options(new)],
        "protobuf names": [read_protobuf_names(old), read_protobuf_names(new)],
    }
    for kind, (old_names, new_names) in names_by_kind.items():
        removed = old_names - new_names
        print_line(f"removed {kind}: {sorted(removed)}")
        unmentioned = {entry for entry in removed if not re.search(rf"[` .]{re.escape(entry[1])}[` ]", changelog)}
        check_equal(f"the changelog names the {len(removed)} removed of {len(old_names)} {kind}", unmentioned, set())
