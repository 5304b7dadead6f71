"""`raftgraph stream` with outputs that a Java test cannot create."""

import os
import select
import socket
import time

import pytest
from local_cluster import TIMEOUT_MS, start_command, wait_until, write_vertices

CHANGE_MARKER = b'"type":"change"'


def run_stream(arguments, reads_all):
    """Returns the exit code and the number of changes that were read."""
    reader, writer = socket.socketpair()
    with reader:
        with writer:
            process = start_command(*arguments, "--acknowledge-on-read", output=writer)
        reader.settimeout(TIMEOUT_MS / 1000)
        output = reader.recv(1)
        if reads_all:
            output += b"".join(iter(lambda: reader.recv(1 << 16), b""))
        else:
            wait_until(lambda: reader.recv(1 << 16, socket.MSG_PEEK).count(CHANGE_MARKER) == 5)
    return process.wait(TIMEOUT_MS / 1000), output.count(CHANGE_MARKER)


@pytest.mark.parametrize("token_store", ["file", "group"])
def test_only_lines_that_remain_in_a_socket_are_printed_again(
    cluster, client, tmp_path, token_store
):
    label = f"socket-{token_store}"
    write_vertices(client, label, range(5))
    arguments = ["stream", "--from=earliest", "--no-follow", f"--labels={label}"]
    arguments += [
        f"--address={cluster.get_addresses()}",
        f"--group={label}" if token_store == "group" else f"--resume-file={tmp_path}/tokens",
    ]

    assert run_stream(arguments, reads_all=False) == (1, 0)
    assert run_stream(arguments, reads_all=True) == (0, 5)
    assert run_stream(arguments, reads_all=True) == (0, 0)


def test_reader_that_shuts_down_its_socket_with_unread_lines_fails_the_stream(
    cluster, client, tmp_path
):
    write_vertices(client, "shutdown", range(5))
    arguments = ["stream", "--from=earliest", "--no-follow", "--labels=shutdown"]
    arguments += [f"--address={cluster.get_addresses()}", f"--resume-file={tmp_path}/tokens"]
    reader, writer = socket.socketpair()
    with (
        reader,
        writer,
        start_command(*arguments, "--acknowledge-on-read", output=writer) as process,
    ):
        try:
            reader.settimeout(TIMEOUT_MS / 1000)
            wait_until(lambda: reader.recv(1 << 16, socket.MSG_PEEK).count(CHANGE_MARKER) == 5)
            # A write after the shutdown would fail the stream by itself.
            time.sleep(2)
            reader.shutdown(socket.SHUT_RDWR)
            assert process.wait(TIMEOUT_MS / 1000) == 1
        finally:
            process.kill()

    assert run_stream(arguments, reads_all=True) == (0, 5)


def test_socket_is_refused_without_acknowledge_on_read(cluster, tmp_path):
    arguments = ["stream", "--from=earliest", "--no-follow", f"--resume-file={tmp_path}/tokens"]
    reader, writer = socket.socketpair()
    with reader, writer:
        process = start_command(*arguments, f"--address={cluster.get_addresses()}", output=writer)
        assert process.wait(TIMEOUT_MS / 1000) == 2


def test_command_waits_for_the_reader_of_a_full_non_blocking_pipe(cluster, client):
    write_vertices(client, "nonblocking", range(300), padding="x" * 1000)
    arguments = ["stream", "--from=earliest", "--no-follow", "--labels=nonblocking"]
    read_end, write_end = os.pipe()
    os.set_blocking(write_end, False)
    process = start_command(*arguments, f"--address={cluster.get_addresses()}", output=write_end)
    wait_until(lambda: not select.select([], [write_end], [], 0)[1])
    # The command must find the pipe full before it is read.
    time.sleep(0.5)
    os.close(write_end)
    with os.fdopen(read_end, "rb") as pipe:
        assert pipe.read().count(CHANGE_MARKER) == 300
    assert process.wait(TIMEOUT_MS / 1000) == 0
