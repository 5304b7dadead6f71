package io.raftgraph.index;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryCompression;
import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.index.Element.Identity;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.v1.ValueList;
import io.raftgraph.protocol.v1.VertexId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/** The elements of one shard, and random log entries that change them. */
final class ShardModel {
  private static final List<String> EDGE_LABELS = List.of("bare", "typed", "whole", "ignored");
  private static final List<String> PROPERTY_NAMES =
      List.of("aux", "count", "extra", "fee", "memo", "seen", "tags", "zone");

  final List<Element> elements = new ArrayList<>();

  /** The percentage of changes that delete. */
  int deletePercentage = 20;

  private final SplittableRandom random;
  private final List<VertexId> vertices;
  private final List<VertexId> owners;
  private final Set<Identity> identities = new HashSet<>();
  private final int timestampRange;
  private final boolean hasLargeValues;
  private long nextSequence = 1;

  ShardModel(long seed, List<VertexId> vertices, int shard, int shardCount) {
    random = new SplittableRandom(seed);
    this.vertices = vertices;
    owners =
        vertices.stream().filter(id -> ShardRouting.getShard(id, shardCount) == shard).toList();
    timestampRange = new int[] {1, 30, 1 << 30}[random.nextInt(3)];
    hasLargeValues = random.nextBoolean();
  }

  /** Has keys of every stored form, and more labels than have symbols. */
  static List<VertexId> createVertices(SplittableRandom random, int count) {
    return Stream.generate(
            () ->
                Element.createVertex(
                    switch (random.nextInt(4)) {
                      case 0 -> "card";
                      case 1 -> "other" + random.nextInt(count);
                      default -> "account";
                    },
                    createKey(random) + (random.nextInt(3) == 0 ? "" : random.nextInt(count))))
        .filter(vertex -> !vertex.getKey().isEmpty())
        .distinct()
        .limit(count)
        .toList();
  }

  private static String createKey(SplittableRandom random) {
    return switch (random.nextInt(6)) {
      case 0 -> new UUID(random.nextLong(), random.nextLong()).toString();
      case 1 -> Long.toHexString(random.nextLong());
      case 2 -> "\uD83D\uDE00\uFFFD".substring(2 * random.nextInt(2));
      case 3 -> "k.".repeat(random.nextInt(60));
      case 4 -> "pi_" + Long.toString(random.nextLong(), Character.MAX_RADIX);
      default -> "";
    };
  }

  /** Changes the model, and returns the payload in a random format. */
  byte[] createEntry(int changeCount) {
    EntryWriter entry = new EntryWriter().begin(0, nextSequence);
    for (int count = 0; count < changeCount; count++) {
      entry.appendChange(createChange());
      nextSequence++;
    }
    byte[] payload = entry.buildPayload();
    return switch (random.nextInt(3)) {
      case 0 -> EntryCompression.pack(payload);
      case 1 -> EntryCompression.compress(payload);
      default -> payload;
    };
  }

  private ChangeView createChange() {
    int choice = random.nextInt(100);
    if (elements.isEmpty() || choice >= deletePercentage + 25) {
      Element element = createElement(createIdentity(), createTimestamp());
      if (identities.contains(element.identity())) {
        return createChange();
      }
      if (random.nextInt(30) == 0) {
        return element.toChange(false, false);
      }
      identities.add(element.identity());
      elements.add(element);
      return element.toChange(true, random.nextInt(20) == 0);
    }
    int position = random.nextInt(elements.size());
    Element old = elements.get(position);
    if (choice < deletePercentage) {
      elements.set(position, elements.getLast());
      elements.removeLast();
      identities.remove(old.identity());
      // The in half of a diverged link can have another timestamp than its delete.
      Element deleted =
          random.nextInt(8) == 0 ? createElement(old.identity(), createTimestamp()) : old;
      return deleted.toChange(false, random.nextBoolean());
    }
    Element element =
        createElement(
            old.identity(), random.nextInt(4) == 0 ? old.timestampMs() : createTimestamp());
    elements.set(position, element);
    return element.toChange(true, true);
  }

  private Identity createIdentity() {
    if (random.nextInt(6) == 0) {
      return Identity.createRow(owners.get(random.nextInt(owners.size())));
    }
    boolean isHub = random.nextBoolean();
    return new Identity(
        owners.get(isHub ? 0 : random.nextInt(owners.size())),
        isHub || random.nextBoolean() ? EdgeDirection.OUT : EdgeDirection.IN,
        EDGE_LABELS.get(random.nextInt(isHub ? 3 : 4)),
        vertices.get(random.nextInt(random.nextBoolean() ? 3 : vertices.size())),
        createKey(random));
  }

  private long createTimestamp() {
    return switch (random.nextInt(100)) {
      case 0 -> Long.MAX_VALUE;
      case 1 -> Long.MIN_VALUE;
      case 2 -> -random.nextInt(10);
      default -> random.nextBoolean() ? nextSequence : random.nextInt(timestampRange);
    };
  }

  private Element createElement(Identity identity, long timestampMs) {
    PropertyMap.Builder properties = PropertyMap.newBuilder();
    for (String name : PROPERTY_NAMES) {
      if (random.nextInt(3) == 0) {
        properties.addProperties(createProperty(name));
      }
    }
    return new Element(
        identity, identity.isRow() ? 0 : timestampMs, nextSequence, properties.build());
  }

  private Property.Builder createProperty(String name) {
    Property.Builder property = Property.newBuilder().setName(name);
    String kind = random.nextInt(10) == 0 ? PROPERTY_NAMES.get(random.nextInt(8)) : name;
    return switch (kind) {
      case "count", "aux" -> property.setIntegerValue(random.nextLong() >> random.nextInt(64));
      case "fee" -> property.setDoubleValue(random.nextBoolean() ? 0 : random.nextGaussian());
      case "seen" -> property.setBooleanValue(random.nextBoolean());
      case "tags" ->
          property.setListValue(
              ValueList.newBuilder()
                  .addValues(Value.newBuilder().setStringValue(createKey(random))));
      default ->
          property.setStringValue(
              "x".repeat(random.nextInt(hasLargeValues && random.nextInt(300) == 0 ? 400_000 : 9)));
    };
  }
}
