package io.raftgraph.server.config;

/** A refusal to start. The message names the setting or file, and what to change. */
public final class ConfigurationException extends RuntimeException {
  public ConfigurationException(String message) {
    super(message);
  }

  public ConfigurationException(String message, Throwable cause) {
    super(message, cause);
  }
}
