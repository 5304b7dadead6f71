package io.raftgraph.server.config;

import io.raftgraph.engine.Engine;
import io.raftgraph.engine.metadata.Placement;
import io.raftgraph.engine.runtime.Setting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** The settings of the process around the engine. */
public final class ServerSettings {

  /** A message header holds a loop index in one byte. */
  private static final int MAX_LOOP_COUNT = 128;

  public static final Setting<String> CLUSTER_NAME =
      new Setting<>(
          "cluster.name",
          "",
          "Required. Equal on all nodes of a cluster, and recorded in the data directory.",
          ServerSettings::parseName);
  public static final Setting<List<HostPort>> SEEDS =
      new Setting<>(
          "cluster.seeds",
          "",
          "Peer addresses that a node with an empty data directory asks for the cluster map.",
          text ->
              text.isEmpty()
                  ? List.of()
                  : Stream.of(text.split(",")).map(HostPort::parse).toList());
  public static final Setting<Integer> NODE_ID =
      new Setting<>(
          "node.id",
          "",
          "Required. Unique in the cluster, from 1 to " + Placement.MAX_NODE_ID + ".",
          text -> parsePositiveInteger(text, Placement.MAX_NODE_ID));
  public static final Setting<String> RACK =
      new Setting<>(
          "node.rack",
          "rack-1",
          "The node's failure domain. A shard's replicas are placed in different racks.",
          ServerSettings::parseName);
  public static final Setting<Integer> EVENT_LOOPS =
      new Setting<>(
          "node.event_loops",
          "auto",
          "The number of event loop threads. With auto, one per available core.",
          text ->
              text.equals("auto")
                  ? Math.min(Runtime.getRuntime().availableProcessors(), MAX_LOOP_COUNT)
                  : parsePositiveInteger(text, MAX_LOOP_COUNT));
  public static final Setting<Path> DATA_DIRECTORY =
      new Setting<>(
          "node.data_directory", "", "Required. Holds the node's log and snapshots.", Path::of);
  public static final Setting<Optional<Path>> WITNESS_DIRECTORY =
      createOptional(
          "node.witness_directory",
          "A directory on tmpfs that proves the data directory current after a process restart. Default: under /dev/shm.",
          Path::of);
  public static final Setting<Optional<Path>> AUDIT_DIRECTORY =
      createOptional(
          "audit.directory",
          "Holds this node's audit log. Default: 'audit' in the data directory.",
          Path::of);
  public static final Setting<Long> AUDIT_SIZE =
      Setting.ofSize(
          "audit.size", "1GiB", "The size of the audit log, beyond which old files are deleted.");
  public static final Setting<Duration> SHUTDOWN_TIMEOUT =
      Setting.ofDuration(
          "node.shutdown_timeout",
          "10s",
          "After SIGTERM: the time for handing over leadership and finishing requests.");

  public static final ListenerSettings GRPC = ListenerSettings.create("grpc", 7400, "gRPC");
  public static final ListenerSettings HTTP = ListenerSettings.create("http", 7401, "HTTP");
  public static final ListenerSettings PEER =
      ListenerSettings.create("peer", 7402, "traffic between nodes");

  /**
   * Serves Neo4j's drivers. It has no default, because any default port would collide where a
   * configuration without it runs beside another node or Neo4j. The sample configuration and {@code
   * cluster start} set it. See journal/bolt.md.
   */
  public static final ListenerSettings BOLT = ListenerSettings.createOptional("bolt", "Bolt");

  public static final Setting<Optional<String>> BOLT_AGENT =
      createOptional(
          "bolt.agent",
          "The server name that Bolt drivers see. Default: Neo4j/5.26.0 compatible (raftgraph VERSION).",
          text -> text);

  public static final Setting<Duration> CONNECTION_IDLE_TIMEOUT =
      Setting.ofDuration(
          "node.connection_idle_timeout",
          "75s",
          "A gRPC or HTTP connection without a request in progress is closed after this time, and an idle Bolt transaction is rolled back.");
  public static final Setting<Long> PEER_SEND_BUFFER_SIZE =
      Setting.ofSize(
          "peer.send_buffer_size",
          "32MiB",
          "Unsent bytes per peer connection above which messages are dropped.");
  public static final Setting<Duration> CYCLE_INTERVAL =
      Setting.ofDuration(
          "node.cycle_interval",
          "1ms",
          "While a node is busy: the least time between two WAL syncs, and between two cycles of an event loop, when its CPUs are nearly saturated. With spare CPU time they are closer, down to 0. A lower value uses more CPU to shorten writes.");
  public static final Setting<Boolean> ASYNC_TEARDOWN =
      Setting.ofBoolean(
          "node.async_teardown",
          true,
          "On Linux, a helper process frees the memory of a killed node, so that its connections close at once.");
  public static final Setting<Integer> MAX_PENDING_REQUESTS =
      Setting.ofCount(
          "admission.max_pending_requests", 16384, "Per event loop: all unanswered requests.");
  public static final Setting<Long> MAX_PENDING_SIZE =
      Setting.ofSize(
          "admission.max_pending_size",
          "16MiB",
          "Per event loop: the encoded size of unanswered requests. A small heap lowers it.");

  public static final Setting<Optional<Path>> TLS_CERTIFICATE =
      createOptional(
          "security.certificate",
          "The node's PEM certificate chain. Enables TLS for clients and mutual TLS between nodes.",
          Path::of);
  public static final Setting<Optional<Path>> TLS_PRIVATE_KEY =
      createOptional(
          "security.private_key", "The PKCS #8 PEM key of security.certificate.", Path::of);
  public static final Setting<Optional<Path>> TLS_CA_CERTIFICATE =
      createOptional(
          "security.ca_certificate",
          "The PEM certificate of the authority that signs node certificates, and no others.",
          Path::of);
  public static final Setting<Optional<String>> ROOT_TOKEN_HASH =
      createOptional(
          "security.root_token_hash",
          "The SHA-256 of the first admin token, in hexadecimal. Enables authentication.",
          text -> text);

  public static final Setting<Duration> CREDENTIAL_TIMEOUT =
      Setting.ofDuration(
          "security.credential_timeout",
          "30s",
          "How long a node honors tokens without confirming that none was revoked.");

  /**
   * Lets a cluster without a majority be diagnosed and recovered. It is off because a node that is
   * cut off then also accepts revoked tokens for those calls. See
   * journal/bugs/isolated-node-accepts-revoked-token.md.
   */
  public static final Setting<Boolean> ALLOW_UNCONFIRMED_RECOVERY =
      Setting.ofBoolean(
          "security.allow_unconfirmed_recovery",
          false,
          "Whether routing, status, metrics, confirm-disk and force-leader ignore security.credential_timeout.");

  static final List<Setting<?>> REQUIRED = List.of(CLUSTER_NAME, NODE_ID, DATA_DIRECTORY);
  static final List<ListenerSettings> LISTENERS = List.of(GRPC, HTTP, PEER, BOLT);

  private ServerSettings() {}

  /** Returns the settings of the server and of the engine. */
  public static List<Setting<?>> listDefinitions() {
    List<Setting<?>> definitions = new ArrayList<>(REQUIRED);
    Collections.addAll(definitions, SEEDS, RACK, EVENT_LOOPS, WITNESS_DIRECTORY, SHUTDOWN_TIMEOUT);
    for (ListenerSettings listener : LISTENERS) {
      Collections.addAll(definitions, listener.listenAddress(), listener.advertisedAddress());
    }
    Collections.addAll(definitions, BOLT_AGENT, CONNECTION_IDLE_TIMEOUT, PEER_SEND_BUFFER_SIZE);
    Collections.addAll(definitions, MAX_PENDING_REQUESTS, MAX_PENDING_SIZE, CYCLE_INTERVAL);
    Collections.addAll(
        definitions, TLS_CERTIFICATE, TLS_PRIVATE_KEY, TLS_CA_CERTIFICATE, ROOT_TOKEN_HASH);

    Collections.addAll(definitions, CREDENTIAL_TIMEOUT, ALLOW_UNCONFIRMED_RECOVERY, ASYNC_TEARDOWN);
    Collections.addAll(definitions, AUDIT_DIRECTORY, AUDIT_SIZE);
    definitions.addAll(CypherSettings.ALL);
    definitions.addAll(Engine.SETTINGS);
    return definitions;
  }

  static <T> Setting<Optional<T>> createOptional(
      String key, String description, Function<String, T> parser) {
    return new Setting<>(
        key,
        "",
        description,
        text -> text.isEmpty() ? Optional.empty() : Optional.of(parser.apply(text)));
  }

  private static String parseName(String text) {
    if (!text.matches("[\\w.-]{1,64}")) {
      throw new IllegalArgumentException("expected 1 to 64 letters, digits, '.', '_' or '-'");
    }
    return text;
  }

  private static int parsePositiveInteger(String text, int maximum) {
    if (!text.matches("[1-9]\\d{0,8}") || Integer.parseInt(text) > maximum) {
      throw new IllegalArgumentException("expected an integer from 1 to " + maximum);
    }
    return Integer.parseInt(text);
  }
}
