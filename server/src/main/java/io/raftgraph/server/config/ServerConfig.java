package io.raftgraph.server.config;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.index.IndexSettings;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.protocol.v1.NodeInfo;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * The validated configuration of a node.
 *
 * @param baseDirectory the directory against which relative paths in settings are resolved
 */
public record ServerConfig(Settings settings, Path baseDirectory) {

  /**
   * Reads {@code file} and applies the overrides in {@code environment}.
   *
   * @param allowInsecure whether the node may listen beyond loopback without TLS and authentication
   * @throws ConfigurationException if a setting is unknown, invalid, missing or unsafe
   */
  public static ServerConfig load(
      Path file, Map<String, String> environment, boolean allowInsecure) {
    Map<String, String> textByKey = ConfigFile.read(file);
    for (Setting<?> setting : ServerSettings.listDefinitions()) {
      String override = environment.get(getEnvironmentName(setting));
      if (override != null) {
        textByKey.put(setting.key(), override);
      }
    }
    return create(textByKey, requireNonNull(file.toAbsolutePath().getParent()), allowInsecure);
  }

  /** Validates {@code textByKey} as {@link #load} does. */
  public static ServerConfig create(
      Map<String, String> textByKey, Path baseDirectory, boolean allowInsecure) {
    ServerConfig config;
    try {
      config =
          new ServerConfig(
              new Settings(textByKey, ServerSettings.listDefinitions()), baseDirectory);
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(
          e.getMessage() + "; 'raftgraph settings' lists all settings", e);
    }
    for (Setting<?> setting : ServerSettings.REQUIRED) {
      if (textByKey.getOrDefault(setting.key(), "").isEmpty()) {
        throw new ConfigurationException(
            "setting '"
                + setting.key()
                + "' is required; set it in the configuration file or as "
                + getEnvironmentName(setting));
      }
    }
    if (config.settings.get(ServerSettings.CONNECTION_IDLE_TIMEOUT).toSeconds() < 1) {
      throw new ConfigurationException(
          "setting 'node.connection_idle_timeout' must be at least 1s");
    }
    config.validateSecurity();
    if (config.isTlsEnabled()) {
      config.validateTlsHosts();
    }
    for (ListenerSettings listener : ServerSettings.LISTENERS) {
      if (listener.isEnabled(config.settings)) {
        config.validateListener(listener, allowInsecure);
      }
    }
    return config;
  }

  public int getNodeId() {
    return settings.get(ServerSettings.NODE_ID);
  }

  public String getClusterName() {
    return settings.get(ServerSettings.CLUSTER_NAME);
  }

  public Path getDataDirectory() {
    return baseDirectory.resolve(settings.get(ServerSettings.DATA_DIRECTORY)).normalize();
  }

  public Optional<Path> findPath(Setting<Optional<Path>> setting) {
    return settings.get(setting).map(baseDirectory::resolve);
  }

  public boolean isTlsEnabled() {
    return settings.get(ServerSettings.TLS_CERTIFICATE).isPresent();
  }

  /** Returns this node's entry for the cluster map. */
  public NodeInfo createNodeInfo() {
    return NodeInfo.newBuilder()
        .setId(getNodeId())
        .setRack(settings.get(ServerSettings.RACK))
        .setExcludesReplicas(!settings.get(IndexSettings.HOLDS_REPLICAS))
        .setGrpcAddress(ServerSettings.GRPC.getAdvertisedAddress(settings).toString())
        .setHttpAddress(ServerSettings.HTTP.getAdvertisedAddress(settings).toString())
        .setPeerAddress(ServerSettings.PEER.getAdvertisedAddress(settings).toString())
        .build();
  }

  /** Returns the advertised Bolt address, or an empty string if Bolt is disabled. */
  public String getBoltAddress() {
    return ServerSettings.BOLT.isEnabled(settings)
        ? ServerSettings.BOLT.getAdvertisedAddress(settings).toString()
        : "";
  }

  private static String getEnvironmentName(Setting<?> setting) {
    return "RAFTGRAPH_" + setting.key().replaceAll("\\W", "_").toUpperCase(Locale.ROOT);
  }

  private void validateSecurity() {
    if (settings.get(ServerSettings.TLS_PRIVATE_KEY).isPresent() != isTlsEnabled()
        || settings.get(ServerSettings.TLS_CA_CERTIFICATE).isPresent() != isTlsEnabled()) {
      throw new ConfigurationException(
          "set all of security.certificate, security.private_key and security.ca_certificate, or none");
    }
    // Not checked by the setting's parser, whose error would print a token pasted here by mistake.
    if (settings
        .get(ServerSettings.ROOT_TOKEN_HASH)
        .filter(hash -> !hash.matches("[0-9a-f]{64}"))
        .isPresent()) {
      throw new ConfigurationException(
          "setting 'security.root_token_hash' must be a SHA-256 hash: 64 lowercase hexadecimal digits");
    }
  }

  private void validateTlsHosts() {
    for (ListenerSettings listener : List.of(ServerSettings.GRPC, ServerSettings.PEER)) {
      validateTlsHost(listener.advertisedAddress(), listener.getAdvertisedAddress(settings));
    }
    settings.get(ServerSettings.SEEDS).forEach(seed -> validateTlsHost(ServerSettings.SEEDS, seed));
  }

  private static void validateTlsHost(Setting<?> setting, HostPort address) {
    if (!TlsHostNames.isVerifiable(address.host())) {
      throw new ConfigurationException(
          "setting '%s' has the host '%s', but %s"
              .formatted(setting.key(), address.host(), TlsHostNames.RULE));
    }
  }

  private void validateListener(ListenerSettings listener, boolean allowInsecure) {
    HostPort address = settings.get(listener.listenAddress());
    boolean isSecure = isTlsEnabled() && settings.get(ServerSettings.ROOT_TOKEN_HASH).isPresent();
    if (!isSecure && !allowInsecure && !address.isLoopback()) {
      throw new ConfigurationException(
          "setting '"
              + listener.listenAddress().key()
              + "' is "
              + address
              + ", which is not a loopback address, so TLS and authentication are required. Run 'raftgraph admin certificates' and set the security.* settings, or pass --insecure");
    }
    if (listener.getAdvertisedAddress(settings).isWildcard()) {
      throw new ConfigurationException(
          "other machines cannot connect to a wildcard address; set '"
              + listener.advertisedAddress().key()
              + "' to this machine's name and port");
    }
  }
}
