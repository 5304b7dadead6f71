package io.raftgraph.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;

/**
 * Converts any protobuf message to and from JSON, driven by its descriptor.
 *
 * <p>The mapping differs from protobuf's canonical one: fields keep their schema names, 64-bit
 * integers are JSON numbers, and {@code repeated Property}, {@code PropertyMap} and {@code Value}
 * are plain JSON objects and values. Fields without explicit presence are always printed.
 */
public final class ProtoJson {
  /** Below protobuf's recursion limit of 100, so that every accepted document can be decoded. */
  private static final int MAX_NESTING_DEPTH = 64;

  private static final JsonFactory FACTORY =
      new JsonFactoryBuilder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          // Similar property names would overflow the table that all requests share.
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .rootValueSeparator("")
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNestingDepth(MAX_NESTING_DEPTH).build())
          .build();

  private ProtoJson() {}

  /**
   * Parses one UTF-8 JSON object into {@code builder} and returns {@code builder}.
   *
   * @throws RaftGraphException {@code INVALID_ARGUMENT}; the message never quotes a value
   */
  public static <B extends Message.Builder> B parse(byte[] json, B builder) {
    try {
      builder.mergeFrom(toProtobuf(json, builder.getDescriptorForType()));
      return builder;
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Like {@link #parse}, but returns the bytes that protobuf would encode for the message. */
  public static byte[] toProtobuf(byte[] json, Descriptor type) {
    return readDocument(
        json, parser -> new JsonMessageReader(parser).readDocument(MessageLayout.of(type)));
  }

  /** Reads a whole JSON document. */
  public interface DocumentReader<T> {
    T readDocument(JsonParser parser) throws IOException;
  }

  /** Runs {@code reader} on UTF-8 {@code json}, with the limits and errors of {@link #parse}. */
  public static <T> T readDocument(byte[] json, DocumentReader<T> reader) {
    CharBuffer text = decodeUtf8(json);
    try (JsonParser parser = FACTORY.createParser(text.array(), 0, text.limit())) {
      return reader.readDocument(parser);
    } catch (JsonProcessingException e) {
      // Jackson's message quotes the input, which may contain a key or a property value.
      JsonLocation location = e.getLocation();
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          location == null
              ? "the JSON is nested deeper than "
                  + MAX_NESTING_DEPTH
                  + " levels or has an oversized token"
              : "malformed JSON or duplicate field at line "
                  + location.getLineNr()
                  + ", column "
                  + location.getColumnNr());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns {@code message} as one line of UTF-8 JSON. */
  public static byte[] toBytes(Message message) {
    return encode(message, false);
  }

  /**
   * Writes the selected fields of an encoded {@code message} as one line of JSON, with its line
   * feed.
   */
  public static void writeLine(
      OutputStream output, Descriptor type, FieldSelection selection, Slice message) {
    try (JsonGenerator generator = createGenerator(output)) {
      JsonMessageWriter.writeEncoded(generator, type, selection, message);
      generator.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns {@code message} as one line of JSON. */
  public static String toText(Message message) {
    return new String(toBytes(message), UTF_8);
  }

  public static String toIndentedText(Message message) {
    return new String(encode(message, true), UTF_8);
  }

  /** Returns the object that every failed request answers with: {@code detail} under "error". */
  public static String toErrorText(ErrorDetail detail) {
    return "{\"error\":" + toText(detail) + "}";
  }

  /** Returns a generator for {@link JsonMessageWriter} that leaves {@code output} open. */
  public static JsonGenerator createGenerator(OutputStream output) throws IOException {
    return FACTORY.createGenerator(output);
  }

  /** Without canonical names, Jackson would replace invalid bytes instead of refusing them. */
  private static CharBuffer decodeUtf8(byte[] json) {
    ByteBuffer input = ByteBuffer.wrap(json);
    try {
      return UTF_8.newDecoder().decode(input);
    } catch (CharacterCodingException e) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT, "malformed JSON: invalid UTF-8 at byte " + input.position());
    }
  }

  private static byte[] encode(Message message, boolean indent) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = createGenerator(output)) {
      if (indent) {
        generator.useDefaultPrettyPrinter();
      }
      JsonMessageWriter.writeMessage(generator, message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }
}
