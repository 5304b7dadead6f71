package io.raftgraph.server.config;

import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.runtime.Settings;
import java.util.Optional;
import java.util.function.Function;

/** The settings of one listening socket: where it binds, and the address that others dial. */
public record ListenerSettings(
    Setting<HostPort> listenAddress, Setting<Optional<HostPort>> advertisedAddress) {

  private static final HostPort DISABLED = new HostPort("", 0);

  static ListenerSettings create(String prefix, int defaultPort, String purpose) {
    return create(prefix, "127.0.0.1:" + defaultPort, purpose, "", HostPort::parse);
  }

  /** Creates the settings of a listener that exists only if its listen address is set. */
  static ListenerSettings createOptional(String prefix, String purpose) {
    return create(
        prefix,
        "",
        purpose,
        " Empty disables it.",
        text -> text.isEmpty() ? DISABLED : HostPort.parse(text));
  }

  private static ListenerSettings create(
      String prefix,
      String defaultAddress,
      String purpose,
      String remark,
      Function<String, HostPort> parser) {
    return new ListenerSettings(
        new Setting<>(
            prefix + ".listen_address",
            defaultAddress,
            "Where the node listens for " + purpose + "." + remark,
            parser),
        ServerSettings.createOptional(
            prefix + ".advertised_address",
            "The address that others use for " + purpose + ". Default: the listen address.",
            HostPort::parse));
  }

  public boolean isEnabled(Settings settings) {
    return !settings.get(listenAddress).equals(DISABLED);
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
