package io.raftgraph.testing.upgrade;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Internal;
import io.raftgraph.engine.archive.proto.ArchiveManifest;
import io.raftgraph.engine.archive.proto.Increment;
import io.raftgraph.engine.archive.proto.RestoreAreaState;
import io.raftgraph.engine.clock.ClockSamples;
import io.raftgraph.engine.index.feed.IndexSamples;
import io.raftgraph.engine.lifecycle.LifecycleSamples;
import io.raftgraph.engine.query.message.ReadCallSamples;
import io.raftgraph.engine.rebuild.RebuildSamples;
import io.raftgraph.engine.recovery.RecoverySamples;
import io.raftgraph.engine.repair.RepairSamples;
import io.raftgraph.engine.retention.RetentionSamples;
import io.raftgraph.engine.schema.SchemaSamples;
import io.raftgraph.engine.shard.ShardSamples;
import io.raftgraph.engine.stream.fetch.FetchSamples;
import io.raftgraph.engine.stream.group.GroupSamples;
import io.raftgraph.engine.stream.position.PositionSamples;
import io.raftgraph.engine.stream.snapshot.PinSamples;
import io.raftgraph.engine.verify.VerifySamples;
import io.raftgraph.engine.wire.Format;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.engine.write.WriteSamples;
import io.raftgraph.graph.state.GraphSamples;
import io.raftgraph.graph.traversal.ReadSamples;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.ReadRequest;
import io.raftgraph.protocol.v1.ReadResult;
import io.raftgraph.protocol.v1.RetentionPolicy;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.server.peer.PeerSamples;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;

/** Describes the formats of this build as lines of text, each of which a golden file pins. */
final class FormatDescription {
  /** The protobuf messages within hand-written encodings. */
  private static final List<Descriptor> EMBEDDED_TYPES =
      List.of(
          ArchiveManifest.getDescriptor(),
          Increment.getDescriptor(),
          RestoreAreaState.getDescriptor(),
          Change.getDescriptor(),
          ClusterMap.getDescriptor(),
          DeleteEdges.getDescriptor(),
          ErrorDetail.getDescriptor(),
          Filter.getDescriptor(),
          ReadRequest.getDescriptor(),
          ReadResult.getDescriptor(),
          RetentionPolicy.getDescriptor(),
          Schema.getDescriptor());

  final Set<String> lines = new TreeSet<>();
  final Set<String> unsampledClasses = new TreeSet<>();

  private final Samples samples = new Samples();
  private final Set<Descriptor> describedTypes = new HashSet<>();

  FormatDescription() {
    ArchiveSamples.addTo(samples);
    ClockSamples.addTo(samples);
    FetchSamples.addTo(samples);
    GraphSamples.addTo(samples);
    GroupSamples.addTo(samples);
    IndexSamples.addTo(samples);
    LifecycleSamples.addTo(samples);
    PeerSamples.addTo(samples);
    PinSamples.addTo(samples);
    PositionSamples.addTo(samples);
    ReadCallSamples.addTo(samples);
    ReadSamples.addTo(samples);
    RebuildSamples.addTo(samples);
    RecoverySamples.addTo(samples);
    RepairSamples.addTo(samples);
    RetentionSamples.addTo(samples);
    SchemaSamples.addTo(samples);
    ShardSamples.addTo(samples);
    StorageSamples.addTo(samples);
    IndexStoreSamples.addTo(samples);
    VerifySamples.addTo(samples);
    WriteSamples.addTo(samples);

    samples.listLines().forEach(lines::add);
    for (MessageType type : MessageType.values()) {
      String reply = type.reply() == null ? "" : " -> " + describeFormat(type.reply());
      lines.add(
          "message %03d since level %d = %s%s%s"
              .formatted(
                  type.id(),
                  type.featureLevel(),
                  describeFormat(type.body()),
                  reply,
                  type.isBulk() ? ", bulk" : ""));
    }
    for (SystemKeys.Definition key : SystemKeys.listDefinitions()) {
      lines.add(
          "key %s since level %d = %s"
              .formatted(key.key(), key.featureLevel(), describeFormat(key.format())));
    }
    EMBEDDED_TYPES.forEach(this::describeType);
  }

  private String describeFormat(Format format) {
    return switch (format) {
      case Format.Fields fields -> "(" + fields.layout() + ")";
      case Format.Protobuf protobuf -> {
        Descriptor type = Internal.getDefaultInstance(protobuf.type()).getDescriptorForType();
        describeType(type);
        yield (protobuf.isDelimited() ? "" : "undelimited ") + type.getFullName();
      }
      case Format.Encoded encoded -> {
        if (!samples.hasSampleOf(encoded.className())) {
          unsampledClasses.add(encoded.className());
        }
        yield encoded.className();
      }
    };
  }

  /** A new field needs a level too, because an earlier release would silently ignore it. */
  private void describeType(Descriptor type) {
    if (!describedTypes.add(type)) {
      return;
    }
    for (FieldDescriptor field : type.getFields()) {
      String fieldType = field.getType().name().toLowerCase(Locale.ROOT);
      if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        describeType(field.getMessageType());
        fieldType = field.getMessageType().getFullName();
      } else if (field.getType() == FieldDescriptor.Type.ENUM) {
        field
            .getEnumType()
            .getValues()
            .forEach(
                value ->
                    lines.add(
                        "protobuf %s %d = %s"
                            .formatted(
                                value.getType().getFullName(),
                                value.getNumber(),
                                value.getName())));
        fieldType = field.getEnumType().getFullName();
      }
      String label =
          field.isRepeated() ? "repeated " : field.getContainingOneof() != null ? "optional " : "";
      lines.add(
          "protobuf %s %d = %s%s %s"
              .formatted(type.getFullName(), field.getNumber(), label, fieldType, field.getName()));
    }
  }
}
