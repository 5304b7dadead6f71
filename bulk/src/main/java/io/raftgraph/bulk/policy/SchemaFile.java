package io.raftgraph.bulk.policy;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import com.fasterxml.jackson.dataformat.yaml.util.StringQuotingChecker;
import io.raftgraph.bulk.BulkException;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.server.json.ProtoJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Converts a {@link Schema} to and from YAML, whose structure is that of its JSON form. */
public final class SchemaFile {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final YAMLMapper YAML =
      YAMLMapper.builder(YAMLFactory.builder().stringQuotingChecker(new NameQuoting()).build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(YAMLGenerator.Feature.MINIMIZE_QUOTES)
          .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
          .build();

  /** Outside double quotes, YAML would fold a name's U+0085 into a space. */
  private static final class NameQuoting extends StringQuotingChecker.Default {
    @Override
    public boolean needToQuoteName(String name) {
      return super.needToQuoteName(name) || name.chars().anyMatch(Character::isISOControl);
    }
  }

  private SchemaFile() {}

  /** Throws a {@link BulkException} if {@code file} is malformed or has an unknown key. */
  public static Schema read(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    try {
      // YAML reads some characters of JSON strings as line breaks.
      if (file.toString().endsWith(".json")) {
        return ProtoJson.parse(content, Schema.newBuilder()).build();
      }
      checkDocument(content);
      return fromJson(YAML.readTree(content));
    } catch (JsonProcessingException e) {
      throw new BulkException(file + " is not valid YAML: " + e.getOriginalMessage());
    } catch (RaftGraphException e) {
      throw new BulkException(file + ": " + e.getDetail().getMessage());
    } catch (IllegalArgumentException e) {
      throw new BulkException(file + " " + e.getMessage());
    }
  }

  /** Returns lines that {@link #read} accepts. */
  public static String format(Schema schema) throws IOException {
    return YAML.writeValueAsString(toJson(schema));
  }

  public static JsonNode toJson(Schema schema) throws IOException {
    return JSON.readTree(ProtoJson.toBytes(schema));
  }

  public static Schema fromJson(JsonNode json) throws IOException {
    return ProtoJson.parse(JSON.writeValueAsBytes(json), Schema.newBuilder()).build();
  }

  /** Refuses what a tree would drop or misread. An empty file would remove the schema. */
  private static void checkDocument(byte[] content) throws IOException {
    try (YAMLParser parser = YAML.getFactory().createParser(content)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new IllegalArgumentException("must be a YAML mapping; {} is the empty schema");
      }
      while (!parser.getParsingContext().inRoot() && parser.nextToken() != null) {
        if (parser.isCurrentAlias()) {
          throw new IllegalArgumentException("has a YAML alias; write the value itself");
        }
      }
      if (parser.nextToken() != null) {
        throw new IllegalArgumentException("has a second YAML document; remove the '---' line");
      }
    }
  }
}
