package io.raftgraph.bench.cluster;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.GeneratedEdge;
import io.raftgraph.bench.workload.KeyFormat;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.PaymentWrite;
import io.raftgraph.bench.workload.PropertyNames;
import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.bench.workload.Variant;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.client.Elements;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Appends the workload's mutations and queries to request buffers. Each {@code write} method
 * returns the routing hash of the vertex whose shard should receive the request. Thread-safe.
 */
public final class RequestEncoder {
  // Encoded messages concatenate, so the constant part of each request is encoded once.
  private final Map<RiskQuery, byte[]> queryTemplates = new EnumMap<>(RiskQuery.class);
  private final byte[] totalsStepTemplate;
  private final Keys keys;

  public RequestEncoder(Keys keys) {
    this.keys = keys;
    // All reads have these options in the same fields.
    ByteString readOptions =
        keys.getVariant().isRelaxed()
            ? TraverseRequest.newBuilder()
                .setConsistency(Consistency.FOLLOWER)
                .setMaxLagMs(Variant.MAX_LAG_MS)
                .build()
                .toByteString()
            : ByteString.EMPTY;
    for (RiskQuery query : RiskQuery.values()) {
      queryTemplates.put(
          query, createTemplate(query).build().toByteString().concat(readOptions).toByteArray());
    }
    totalsStepTemplate = createTransferStep(RiskQuery.TOTALS_LIMIT).toByteArray();
  }

  /**
   * Appends what a production WriteRequest has besides its mutation, such as the caller's own id.
   */
  public void appendWriteOptions(WireWriter request, int payment) {
    writeKey(
        request,
        WriteRequest.REQUEST_ID_FIELD_NUMBER,
        KeyFormat.PAYMENT_ID,
        keys.getEdgeKey(payment));
    boolean isRelaxed = keys.getVariant().isRelaxed();
    request.writeVarintField(WriteRequest.REQUEST_ID_IS_UNIQUE_FIELD_NUMBER, isRelaxed ? 1 : 0);
    if (isRelaxed) {
      request.writeVarintField(
          WriteRequest.WAIT_FOR_FIELD_NUMBER, WriteRequest.WaitFor.SOURCE_VALUE);
    }
  }

  /** Appends the mutation of {@code payment} to a WriteRequest. */
  public long writePayment(WireWriter request, int payment, PaymentWrite write) {
    return switch (write) {
      case PaymentWrite.NewEdge(GeneratedEdge edge) -> writeNewEdge(request, edge);
      case PaymentWrite.DeviceUse(GeneratedEdge edge) -> writeDeviceUse(request, payment, edge);
      case PaymentWrite.RiskUpdate(int account, int risk) ->
          writeVertex(request, VertexLabel.ACCOUNT, account, risk, payment);
      case PaymentWrite.EdgeDeletion(GeneratedEdge edge) ->
          writeMutation(
              request, Mutation.DELETE_EDGE_FIELD_NUMBER, () -> writeEdgeIdentity(request, edge));
    };
  }

  /** Appends the creation of {@code edge} to a WriteRequest. */
  public long writeNewEdge(WireWriter request, GeneratedEdge edge) {
    return writeMutation(
        request,
        Mutation.PUT_EDGE_FIELD_NUMBER,
        () -> {
          long routingHash = writeEdgeIdentity(request, edge);
          request.writeVarintField(PutEdge.TIMESTAMP_MS_FIELD_NUMBER, edge.timestampMs());
          if (edge.label().isPayment()) {
            long key = keys.getEdgeKey(edge.id());
            writeInteger(
                request,
                PutEdge.PROPERTIES_FIELD_NUMBER,
                PropertyNames.AMOUNT,
                Keys.getAmount(key));
            writeText(request, PropertyNames.CHANNEL, Keys.getChannel(key));
            writeText(request, PropertyNames.CURRENCY, Keys.getCurrency(key));
          } else if (edge.label() == EdgeLabel.USED) {
            writeInteger(request, PutEdge.PROPERTIES_FIELD_NUMBER, PropertyNames.COUNT, 1);
          }
          return routingHash;
        });
  }

  /** Appends a vertex to a WriteRequest. {@code payment} may be {@link Workload#NO_PAYMENT}. */
  public long writeVertex(WireWriter request, VertexLabel label, int index, int risk, int payment) {
    return writeMutation(
        request,
        Mutation.PUT_VERTEX_FIELD_NUMBER,
        () -> {
          long routingHash = writeVertexId(request, PutVertex.VERTEX_FIELD_NUMBER, label, index);
          if (payment != Workload.NO_PAYMENT) {
            writeInteger(
                request, PutVertex.PROPERTIES_FIELD_NUMBER, PropertyNames.LAST_PAYMENT, payment);
          }
          writeInteger(request, PutVertex.PROPERTIES_FIELD_NUMBER, PropertyNames.RISK, risk);
          return routingHash;
        });
  }

  /**
   * Writes a FindPathsRequest for {@link RiskQuery#TRANSFER_CYCLE}, and otherwise a
   * TraverseRequest.
   */
  public long writeQuery(WireWriter request, RiskCheck check, RiskQuery query) {
    // Both requests have `start` in the same field.
    long routingHash =
        query == RiskQuery.RECENT_PAYMENTS
            ? writeVertexId(
                request, TraverseRequest.START_FIELD_NUMBER, VertexLabel.CARD, check.card())
            : writeVertexId(
                request, TraverseRequest.START_FIELD_NUMBER, VertexLabel.ACCOUNT, check.account());
    if (query == RiskQuery.TRANSFER_TOTALS) {
      int start = request.beginDelimitedField(TraverseRequest.STEPS_FIELD_NUMBER);
      request.writeRaw(totalsStepTemplate);
      request.writeVarintField(Step.FROM_MS_FIELD_NUMBER, check.windowStartMs());
      if (check.windowEndMs() != Long.MAX_VALUE) {
        request.writeVarintField(Step.TO_MS_FIELD_NUMBER, check.windowEndMs());
      }
      request.endDelimited(start);
    }
    request.writeRaw(requireNonNull(queryTemplates.get(query)));
    return routingHash;
  }

  public static Step createStep(Direction direction, EdgeLabel label, int limit) {
    return Step.newBuilder()
        .setDirection(direction)
        .addLabels(label.getText())
        .setLimit(limit)
        .build();
  }

  private static Filter createMinimumFilter(String property, long minimum) {
    return Filter.newBuilder().setProperty(property).setGte(Elements.createValue(minimum)).build();
  }

  private Step createTransferStep(int limit) {
    Step step = createStep(Direction.OUT, EdgeLabel.TRANSFER, limit);
    return keys.getVariant().isProduction()
        ? step.toBuilder()
            .setEdgeFilter(createMinimumFilter(PropertyNames.AMOUNT, RiskQuery.MIN_AMOUNT))
            .build()
        : step;
  }

  private TraverseRequest.Builder createSharedDevicesTemplate() {
    TraverseRequest.Builder request =
        TraverseRequest.newBuilder()
            .addSteps(createStep(Direction.OUT, EdgeLabel.USED, RiskQuery.DEVICE_LIMIT))
            .addSteps(createStep(Direction.IN, EdgeLabel.USED, RiskQuery.DEVICE_ACCOUNT_LIMIT))
            .setExcludeStart(true);
    if (keys.getVariant().isProduction()) {
      request
          .addVertexProperties(PropertyNames.RISK)
          .getStepsBuilder(1)
          .setVertexFilter(createMinimumFilter(PropertyNames.RISK, RiskQuery.MIN_RISK));
    }
    return request;
  }

  private MessageLite.Builder createTemplate(RiskQuery query) {
    Step transferStep = createTransferStep(RiskQuery.TRANSFER_LIMIT);
    return switch (query) {
      case RECENT_PAYMENTS ->
          TraverseRequest.newBuilder()
              .addSteps(createStep(Direction.OUT, EdgeLabel.PAID, RiskQuery.PAYMENT_LIMIT))
              .setResult(TraverseRequest.Result.EDGES);
      case TRANSFER_TOTALS ->
          TraverseRequest.newBuilder()
              .setResult(TraverseRequest.Result.AGGREGATES)
              .setAggregates(
                  AggregateRequest.newBuilder().setCountEdges(true).addSum(PropertyNames.AMOUNT));
      case SHARED_DEVICES -> createSharedDevicesTemplate();
      case TWO_HOP_TRANSFERS ->
          TraverseRequest.newBuilder().addSteps(transferStep).addSteps(transferStep);
      case TRANSFER_CYCLE ->
          FindPathsRequest.newBuilder()
              .setStep(transferStep)
              .setCycle(true)
              .setMaxHops(RiskQuery.MAX_CYCLE_HOPS)
              .setRisingTimestamps(true);
    };
  }

  private long writeDeviceUse(WireWriter request, int payment, GeneratedEdge edge) {
    return writeMutation(
        request,
        Mutation.PUT_EDGE_FIELD_NUMBER,
        () -> {
          long routingHash = writeEdgeIdentity(request, edge);
          request.writeVarintField(PutEdge.TIMESTAMP_MS_FIELD_NUMBER, edge.timestampMs());
          writeInteger(
              request, PutEdge.PROPERTIES_FIELD_NUMBER, PropertyNames.LAST_PAYMENT, payment);
          writeInteger(request, PutEdge.INCREMENTS_FIELD_NUMBER, PropertyNames.COUNT, 1);
          request.writeVarintField(
              PutEdge.TIMESTAMP_MERGE_FIELD_NUMBER, PutEdge.TimestampMerge.MAX_VALUE);
          return routingHash;
        });
  }

  private static long writeMutation(WireWriter request, int kindField, LongSupplier bodyWriter) {
    int mutationStart = request.beginDelimitedField(WriteRequest.MUTATIONS_FIELD_NUMBER);
    int bodyStart = request.beginDelimitedField(kindField);
    long routingHash = bodyWriter.getAsLong();
    request.endDelimited(bodyStart);
    request.endDelimited(mutationStart);
    return routingHash;
  }

  /** PutEdge and DeleteEdge have the same field numbers. */
  private long writeEdgeIdentity(WireWriter request, GeneratedEdge edge) {
    long routingHash =
        writeVertexId(
            request, PutEdge.SOURCE_FIELD_NUMBER, edge.label().getSourceLabel(), edge.source());
    request.writeDelimitedTag(PutEdge.LABEL_FIELD_NUMBER).writeString(edge.label().getText());
    writeVertexId(
        request, PutEdge.TARGET_FIELD_NUMBER, edge.label().getTargetLabel(), edge.target());
    writeKey(
        request,
        PutEdge.KEY_FIELD_NUMBER,
        keys.getEdgeFormat(edge.label()),
        keys.getEdgeKey(edge.id()));
    return routingHash;
  }

  private long writeVertexId(WireWriter request, int field, VertexLabel label, int index) {
    int start = request.beginDelimitedField(field);
    request.writeDelimitedTag(VertexId.LABEL_FIELD_NUMBER).writeString(label.getText());
    writeKey(
        request,
        VertexId.KEY_FIELD_NUMBER,
        keys.getVertexFormat(),
        keys.getVertexKey(label, index));
    long routingHash = ShardRouting.hashVertex(request.array(), start, request.size() - start);
    request.endDelimited(start);
    return routingHash;
  }

  private static void writeKey(WireWriter request, int field, KeyFormat format, long key) {
    int offset =
        request
            .writeDelimitedTag(field)
            .writeVarint(format.getLength())
            .reserve(format.getLength());
    format.writeKey(key, request.array(), offset);
  }

  private static void writeInteger(WireWriter request, int field, String name, long value) {
    int start = request.beginDelimitedField(field);
    request.writeDelimitedTag(Property.NAME_FIELD_NUMBER).writeString(name);
    request.writeVarintField(
        Property.INTEGER_VALUE_FIELD_NUMBER, CodedOutputStream.encodeZigZag64(value));
    request.endDelimited(start);
  }

  private static void writeText(WireWriter request, String name, String value) {
    int start = request.beginDelimitedField(PutEdge.PROPERTIES_FIELD_NUMBER);
    request.writeDelimitedTag(Property.NAME_FIELD_NUMBER).writeString(name);
    request.writeDelimitedTag(Property.STRING_VALUE_FIELD_NUMBER).writeString(value);
    request.endDelimited(start);
  }
}
