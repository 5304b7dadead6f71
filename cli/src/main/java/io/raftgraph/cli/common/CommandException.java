package io.raftgraph.cli.common;

/** An expected failure of a command. It is printed without a stack trace, and exits with code 1. */
public final class CommandException extends RuntimeException {
  public CommandException(String message) {
    super(message);
  }
}
