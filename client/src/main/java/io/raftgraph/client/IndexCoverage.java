package io.raftgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.IndexedEdgeSchema;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraversalIndexSchema;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Predicts from its edge labels and directions whether the traversal index answers a read. A wrong
 * prediction only costs time, because every node answers every read.
 */
final class IndexCoverage {
  private static final int OUT = 1;
  private static final int IN = 2;
  private static final int WHOLE_EDGES = 4;

  // The three requests with steps use the same field number for them.
  private static final int STEP_TAG =
      TraverseRequest.STEPS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int RESULT_TAG = TraverseRequest.RESULT_FIELD_NUMBER << 3;
  private static final int DIRECTION_TAG = Step.DIRECTION_FIELD_NUMBER << 3;
  private static final int LABEL_TAG =
      Step.LABELS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  private final List<IndexedLabel> labels = new ArrayList<>();

  @SuppressWarnings("ArrayRecordComponent")
  private record IndexedLabel(byte[] name, int flags) {}

  IndexCoverage(TraversalIndexSchema declaration) {
    declaration
        .getEdgesMap()
        .forEach(
            (name, edges) -> labels.add(new IndexedLabel(name.getBytes(UTF_8), getFlags(edges))));
  }

  /** Returns whether the index covers the read {@code call}, or at least half of its group. */
  boolean covers(PendingCall call) {
    if (!call.isGroup()) {
      return covers(call.type, call.request);
    }
    int coveredCount = 0;
    for (PendingCall read : call.reads) {
      if (covers(read.type, read.request) && 2 * ++coveredCount >= call.reads.size()) {
        return true;
      }
    }
    return false;
  }

  boolean covers(CallType type, byte[] request) {
    if (type != CallType.TRAVERSE && type != CallType.FIND_PATHS && type != CallType.SUBGRAPH) {
      return false;
    }
    try {
      return coversSteps(type, new WireReader(request));
    } catch (MalformedDataException reportedByTheNode) {
      return false;
    }
  }

  private boolean coversSteps(CallType type, WireReader request) {
    int lastStepFlags = 0;
    boolean returnsEdges = type == CallType.SUBGRAPH;
    while (request.hasRemaining()) {
      int tag = request.readVarint32();
      if (tag == STEP_TAG) {
        int length = request.readVarint32();
        lastStepFlags =
            readStepFlags(new WireReader(request.array(), request.skip(length), length));
        if (lastStepFlags == 0) {
          return false;
        }
      } else if (tag == RESULT_TAG && type == CallType.TRAVERSE) {
        long result = request.readVarint();
        returnsEdges =
            result == TraverseRequest.Result.EDGES_VALUE
                || result == TraverseRequest.Result.PATHS_VALUE
                || result == TraverseRequest.Result.SIMPLE_PATHS_VALUE;
      } else {
        request.skipField(tag);
      }
    }
    return (lastStepFlags & (returnsEdges ? WHOLE_EDGES : OUT | IN)) != 0;
  }

  /** Returns the flags that all labels of {@code step} have, or 0 if it is not covered. */
  private int readStepFlags(WireReader step) {
    int directions = OUT;
    int flags = -1;
    while (step.hasRemaining()) {
      int tag = step.readVarint32();
      if (tag == DIRECTION_TAG) {
        long direction = step.readVarint();
        directions =
            direction == Direction.OUT_VALUE
                ? OUT
                : direction == Direction.IN_VALUE ? IN : OUT | IN;
      } else if (tag == LABEL_TAG) {
        int length = step.readVarint32();
        flags &= findFlags(step.array(), step.skip(length), length);
      } else {
        step.skipField(tag);
      }
    }
    // A step without labels selects the undeclared ones too.
    return flags != -1 && (flags & directions) == directions ? flags : 0;
  }

  private int findFlags(byte[] bytes, int offset, int length) {
    for (IndexedLabel label : labels) {
      if (Arrays.equals(label.name, 0, label.name.length, bytes, offset, offset + length)) {
        return label.flags;
      }
    }
    return 0;
  }

  private static int getFlags(IndexedEdgeSchema edges) {
    return (edges.getDirectionsList().contains("out") ? OUT : 0)
        | (edges.getDirectionsList().contains("in") ? IN : 0)
        | (edges.getWholeEdges() ? WHOLE_EDGES : 0);
  }
}
