package io.raftgraph.server.json;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.v1.MultiReadResponse;
import io.raftgraph.protocol.v1.ReadResult;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields of a message, and of its nested messages, that {@code response_fields} selects. */
public final class FieldSelection {
  public static final FieldSelection ALL = new FieldSelection(0, List.of());

  private static final int PATH_TAG =
      (TraverseRequest.RESPONSE_FIELDS_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int MAX_PATH_COUNT = 64;

  /** By field number; null for a field that is not selected. */
  private final @Nullable FieldSelection[] fields;

  /** For a repeated field whose elements have different selections; otherwise empty. */
  private final List<FieldSelection> elements;

  private FieldSelection(int maxFieldNumber, List<FieldSelection> elements) {
    this.fields = new FieldSelection[maxFieldNumber + 1];
    this.elements = elements;
  }

  /**
   * Returns the selection of an encoded read {@code request}.
   *
   * @throws MalformedDataException if the encoding or a path is invalid
   */
  public static FieldSelection parseRequest(WireReader request, Descriptor responseType) {
    FieldSelection selection = ALL;
    int pathIndex = 0;
    while (request.hasRemaining()) {
      int tag = request.readVarint32();
      if (tag != PATH_TAG) {
        request.skipField(tag);
        continue;
      }
      if (pathIndex == 0) {
        selection = selectScalars(responseType);
      } else if (pathIndex == MAX_PATH_COUNT) {
        throw new MalformedDataException(
            "response_fields has more than " + MAX_PATH_COUNT + " paths");
      }
      selection.addPath(responseType, request.readString(), pathIndex++);
    }
    return selection;
  }

  /** Returns the selection of a {@code MultiReadResponse} whose results have {@code selections}. */
  public static FieldSelection combineReads(List<FieldSelection> selections) {
    if (Collections.frequency(selections, ALL) == selections.size()) {
      return ALL;
    }
    List<FieldSelection> results = new ArrayList<>(selections.size());
    for (FieldSelection selection : selections) {
      results.add(selectNothing(ReadResult.getDescriptor()));
      Arrays.fill(results.getLast().fields, selection);
    }
    FieldSelection response = selectNothing(MultiReadResponse.getDescriptor());
    response.fields[MultiReadResponse.RESULTS_FIELD_NUMBER] = new FieldSelection(0, results);
    return response;
  }

  public boolean isAll() {
    return equals(ALL);
  }

  /** Copies the selected fields from the next {@code length} bytes of {@code input}. */
  public void copyFields(WireReader input, int length, WireWriter output) {
    for (int end = input.position() + length; input.position() < end; ) {
      int start = input.position();
      int tag = input.readVarint32();
      FieldSelection nested = findField(WireFormat.getTagFieldNumber(tag));
      if (nested == null) {
        input.skipField(tag);
      } else if (nested.isAll()) {
        input.skipField(tag);
        output.writeRaw(input.array(), start, input.position() - start);
      } else {
        int nestedStart = output.writeVarint(tag).beginDelimited();
        nested.copyFields(input, input.readVarint32(), output);
        output.endDelimited(nestedStart);
      }
    }
  }

  /** Returns the selection inside the field, or null if the field is not selected. */
  @Nullable FieldSelection findField(int fieldNumber) {
    return isAll() ? ALL : fieldNumber < fields.length ? fields[fieldNumber] : null;
  }

  FieldSelection getElement(int index) {
    return elements.isEmpty() ? this : elements.get(index);
  }

  private static FieldSelection selectNothing(Descriptor type) {
    return new FieldSelection(MessageLayout.of(type).getMaxFieldNumber(), List.of());
  }

  /** Without {@code truncated} or {@code next_page_token}, a partial answer would look complete. */
  private static FieldSelection selectScalars(Descriptor type) {
    FieldSelection selection = selectNothing(type);
    for (FieldDescriptor field : type.getFields()) {
      if (field.getType() != FieldDescriptor.Type.MESSAGE) {
        selection.fields[field.getNumber()] = ALL;
      }
    }
    return selection;
  }

  private void addPath(Descriptor type, String path, int pathIndex) {
    int dotIndex = path.indexOf('.');
    MessageLayout layout = MessageLayout.of(type);
    MessageLayout.Field field = layout.findField(dotIndex < 0 ? path : path.substring(0, dotIndex));
    if (field == null) {
      throw new MalformedDataException(
          "response_fields["
              + pathIndex
              + "] names an unknown field; "
              + type.getName()
              + " has "
              + layout.listFieldNames());
    }
    if (dotIndex < 0) {
      fields[field.number] = ALL;
      return;
    }
    if (field.type != FieldDescriptor.Type.MESSAGE
        || field.getLayout().form != MessageLayout.Form.OBJECT) {
      throw new MalformedDataException(
          "response_fields[" + pathIndex + "] must end at " + field.name);
    }
    Descriptor nestedType = field.descriptor.getMessageType();
    FieldSelection existing = fields[field.number];
    FieldSelection nested =
        existing == null || existing.isAll() ? selectNothing(nestedType) : existing;
    nested.addPath(nestedType, path.substring(dotIndex + 1), pathIndex);
    if (existing == null) {
      fields[field.number] = nested;
    }
  }
}
