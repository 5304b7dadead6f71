package io.raftgraph.bolt.connection;

import io.raftgraph.bolt.codec.MemoryPool;
import io.raftgraph.cypher.session.CypherService;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What all Bolt connections of a node share.
 *
 * @param addressSource returns the Bolt addresses of the live nodes for a caller's token; may block
 * @param agent the server's name and version, as drivers see them
 * @param idleTimeout how long a client may take to authenticate, to continue an open transaction or
 *     result, and to read a response
 */
public record BoltContext(
    CypherService cypher,
    Function<@Nullable String, List<String>> addressSource,
    MemoryPool memory,
    String agent,
    int maxMessageBytes,
    Duration idleTimeout) {}
