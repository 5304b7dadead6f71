package io.raftgraph.server.cypher.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.graph.Graph;
import io.raftgraph.cypher.graph.IndexCommand;
import io.raftgraph.cypher.graph.Mutation;
import io.raftgraph.cypher.graph.NamedIndex;
import io.raftgraph.cypher.graph.Page;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.graph.SchemaName;
import io.raftgraph.cypher.graph.Vertex;
import io.raftgraph.cypher.session.TransactionOptions;
import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import io.raftgraph.engine.wire.proto.ClusterSecretRequest;
import io.raftgraph.engine.wire.proto.ClusterSecretResponse;
import io.raftgraph.graph.mutation.CypherConditions;
import io.raftgraph.graph.mutation.Rejection;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Degree;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.ScanVerticesResponse;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The cluster's graph as one transaction reads and writes it. Not thread-safe. */
public final class NativeGraph implements Graph {
  private interface ElementFactory<I, E> {
    E createElement(I id, GetResponse found, PropertyDecoder decoder);
  }

  private final NativeApi api;
  private final Bookmarks bookmarks;
  private final RetryPolicy retries;
  private final InHalfWaits inHalves;
  private final ReadClient client;
  private final SchemaNames schemaNames;
  private final RandomGenerator random;
  private byte @Nullable [] secret;

  /** {@code random} generates request ids, so it must differ between transactions and nodes. */
  public NativeGraph(NativeApi api, TransactionOptions options, RandomGenerator random) {
    this.api = api;
    this.random = random;
    bookmarks = new Bookmarks(options.bookmarks());
    retries = new RetryPolicy(api);
    inHalves = new InHalfWaits(api.getShardCount());
    client = new ReadClient(api, options, bookmarks, retries, inHalves);
    schemaNames = new SchemaNames(api, client);
  }

  /** Returns a bookmark of the received bookmarks and all writes so far, or the empty string. */
  public String getBookmark() {
    return bookmarks.getMerged();
  }

  /** Returns an upper bound on the age of the data that was read since the last call. */
  public long takeLagMs() {
    return client.takeLagMs();
  }

  @Override
  public void beginStatement(boolean isWriting, boolean isDeleting) {
    client.beginStatement(isWriting);
    inHalves.beginStatement(isDeleting);
  }

  @Override
  public void recordMatch(VertexId id) {
    inHalves.recordMatch(id);
  }

  @Override
  public void recordMatch(EdgeId id) {
    inHalves.recordMatch(id);
  }

  @Override
  public void finishStatement(boolean hasWrites, Budget budget) {
    client.awaitMirrors(inHalves.finishStatement(hasWrites), budget);
  }

  @Override
  public void awaitInHalves(Collection<EdgeId> pairs, Budget budget) {
    client.awaitMirrors(inHalves.selectPairs(pairs), budget);
  }

  @Override
  public void checkNames(Set<SchemaName> names, Budget budget) {
    schemaNames.checkNames(names, budget);
  }

  @Override
  public @Nullable List<String> findDeclaredLabels(SchemaName.Kind kind, Budget budget) {
    return schemaNames.findDeclaredLabels(kind, budget);
  }

  @Override
  public List<Vertex> getVertices(
      Collection<VertexId> ids, PropertySelection properties, Budget budget) {
    // The traversal index can answer a request that names its properties.
    Set<String> names = client.selectNames(properties);
    return getExisting(
        ids.stream().filter(Messages::isStorable).toList(),
        id -> client.createGet().setVertex(Messages.toMessage(id)).addAllProperties(names),
        (id, found, decoder) ->
            new Vertex(id, decoder.decodeProperties(found.getPropertiesList()), found.getVersion()),
        budget);
  }

  @Override
  public List<Edge> getEdges(Collection<EdgeId> ids, Budget budget) {
    budget.countEdges(ids.size());
    return getExisting(
        ids.stream().filter(Messages::isStorable).toList(),
        id ->
            client
                .createGet()
                .setEdge(
                    GetRequest.EdgeId.newBuilder()
                        .setSource(Messages.toMessage(id.source()))
                        .setLabel(id.label())
                        .setTarget(Messages.toMessage(id.target()))
                        .setKey(id.key())),
        (id, found, decoder) ->
            new Edge(
                id,
                found.getTimestampMs(),
                decoder.decodeProperties(found.getPropertiesList()),
                found.getVersion()),
        budget);
  }

  @Override
  public long[] countEdges(
      List<VertexId> vertices, Direction direction, Set<String> labels, Budget budget) {
    Map<VertexId, Long> counts = new HashMap<>();
    getExisting(
            vertices.stream().distinct().filter(Messages::isStorable).toList(),
            id -> client.createGet().setVertex(Messages.toMessage(id)).setIncludeDegrees(true),
            (id, found, _) -> Map.entry(id, sumDegrees(found, direction, labels)),
            budget)
        .forEach(count -> counts.put(count.getKey(), count.getValue()));
    return vertices.stream().mapToLong(id -> counts.getOrDefault(id, 0L)).toArray();
  }

  private static long sumDegrees(GetResponse vertex, Direction direction, Set<String> labels) {
    return vertex.getDegreesList().stream()
        .filter(degree -> degree.getDirection().name().equals(direction.name()))
        .filter(degree -> labels.isEmpty() || labels.contains(degree.getLabel()))
        .mapToLong(Degree::getCount)
        .sum();
  }

  private <I, E> List<E> getExisting(
      List<I> ids,
      Function<I, GetRequest.Builder> createRequest,
      ElementFactory<I, E> factory,
      Budget budget) {
    List<byte[]> responses =
        client.readAll(ids.stream().map(id -> createRequest.apply(id).build()).toList(), budget);
    List<E> elements = new ArrayList<>(ids.size());
    PropertyDecoder decoder = new PropertyDecoder(budget);
    for (int i = 0; i < ids.size(); i++) {
      GetResponse response = Messages.parseResponse(responses.get(i), GetResponse.parser());
      if (response.getFound()) {
        decoder.addEncodedBytes(responses.get(i).length);
        elements.add(factory.createElement(ids.get(i), response, decoder));
      }
    }
    return elements;
  }

  @Override
  public Page<Expansion.Match> expand(Expansion expansion, Budget budget) {
    return new ExpansionCursor(expansion, client, budget).readPage();
  }

  @Override
  public Page<Vertex> scanVertices(
      @Nullable String label, List<Condition> conditions, Budget budget) {
    if (label != null && !Messages.isStorableLabel(label)) {
      return new Page<>(List.of(), 0, null);
    }
    ScanVerticesRequest.Builder request =
        label == null
            ? client.createScan().setAllLabels(true)
            : client.createScan().setLabel(label);
    if (!conditions.isEmpty()) {
      request.setFilter(Messages.toFilter(conditions));
    }
    return readScanPage(request, budget);
  }

  private Page<Vertex> readScanPage(ScanVerticesRequest.Builder request, Budget budget) {
    byte[] response = client.read(request.build(), budget);
    PropertyDecoder decoder = new PropertyDecoder(budget);
    decoder.addEncodedBytes(response.length);
    List<Vertex> vertices = new ArrayList<>();
    WireWriter otherFields = new WireWriter();
    // One vertex at a time, because the parsed page could take many times the statement's memory.
    for (WireReader input = new WireReader(response); input.hasRemaining(); ) {
      int start = input.position();
      int tag = input.readVarint32();
      if (WireFormat.getTagFieldNumber(tag) == ScanVerticesResponse.VERTICES_FIELD_NUMBER) {
        var vertex = input.readMessage(io.raftgraph.protocol.v1.Vertex.parser());
        vertices.add(
            new Vertex(
                new VertexId(vertex.getLabel(), vertex.getKey()),
                decoder.decodeProperties(vertex.getProperties().getPropertiesList()),
                vertex.getVersion()));
      } else {
        input.skipField(tag);
        otherFields.writeRaw(response, start, input.position() - start);
      }
    }
    ScanVerticesResponse page =
        Messages.parseResponse(otherFields.toByteArray(), ScanVerticesResponse.parser());
    budget.countScannedVertices(page.getVerticesExamined());
    request.setPageToken(page.getNextPageToken());
    return new Page<>(
        vertices,
        decoder.getEstimatedBytes(),
        page.hasNextPageToken() ? () -> readScanPage(request, budget) : null);
  }

  @Override
  public List<NamedIndex> listIndexes(Budget budget) {
    return new IndexCatalog(api, client).listIndexes(budget);
  }

  @Override
  public void changeIndexes(List<IndexCommand> commands, Budget budget) {
    new IndexCatalog(api, client).applyCommands(commands, budget);
  }

  @Override
  public byte[] getSecret(Budget budget) {
    if (secret == null) {
      var request =
          ClusterSecretRequest.newBuilder().setCandidate(ByteString.copyFrom(api.createSecret()));
      secret =
          Messages.parseResponse(
                  client.read(request.build(), budget), ClusterSecretResponse.parser())
              .getSecret()
              .toByteArray();
    }
    return secret;
  }

  @Override
  public boolean checksSearches() {
    return api.getFeatureLevel() >= CypherConditions.FEATURE_LEVEL;
  }

  @Override
  public Map<Integer, Long> takeReadIndexes() {
    return client.takeReadIndexes();
  }

  @Override
  public boolean isLocked(long name, Collection<EdgeId> edges, Budget budget) {
    while (true) {
      ErrorDetail error = LockRequests.probeLock(api, random.nextLong(), name, edges);
      if (error == null || Rejection.LOCK_NOT_HELD.isCauseOf(error)) {
        return error != null;
      }
      retries.awaitRetry(error, budget);
    }
  }

  @Override
  public int getShard(VertexId id) {
    return ShardRouting.getShard(Messages.toMessage(id), api.getShardCount());
  }

  @Override
  public Map<String, Object> convertProperties(
      SchemaName.Kind labelKind, String label, Map<String, Object> properties) {
    return schemaNames.widenIntegers(labelKind, label, properties);
  }

  @Override
  public boolean hasOneShard() {
    return api.getShardCount() == 1;
  }

  @Override
  public long[] write(List<Mutation> mutations, Budget budget) {
    boolean hasUnsaltedKeys = secret != null && secret.length == 0;
    if (hasUnsaltedKeys) {
      secret = null;
      if (api.getFeatureLevel() >= CypherConditions.FEATURE_LEVEL) {
        throw new CypherException(
            ErrorKind.WRITE_CONFLICT,
            "The upgrade was finalized during this transaction, so a concurrent MERGE derives other keys");
      }
    }
    long[] versions =
        new Commit(api, random, bookmarks, retries, budget, hasUnsaltedKeys)
            .applyMutations(mutations);
    retries.markCommitted();
    return versions;
  }
}
