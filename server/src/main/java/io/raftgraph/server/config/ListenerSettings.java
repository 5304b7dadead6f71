package io.raftgraph.server.config;

import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.runtime.Settings;
import java.util.Optional;

/** The settings of one listening socket: where it binds, and the address that others dial. */
public record ListenerSettings(
    Setting<HostPort> listenAddress, Setting<Optional<HostPort>> advertisedAddress) {

  static ListenerSettings create(String prefix, int defaultPort, String purpose) {
    return new ListenerSettings(
        new Setting<>(
            prefix + ".listen_address",
            "127.0.0.1:" + defaultPort,
            "Where the node listens for " + purpose + ".",
            HostPort::parse),
        ServerSettings.createOptional(
            prefix + ".advertised_address",
            "The address that others use for " + purpose + ". Default: the listen address.",
            HostPort::parse));
  }

  public HostPort getAdvertisedAddress(Settings settings) {
    return settings.get(advertisedAddress).orElse(settings.get(listenAddress));
  }

  /** Returns the refusal for a failure to bind the listen address. */
  public ConfigurationException createBindFailure(Settings settings, Throwable cause) {
    return new ConfigurationException(
        "cannot listen on "
            + settings.get(listenAddress)
            + " (setting '"
            + listenAddress.key()
            + "'): "
            + cause,
        cause);
  }
}
