package io.raftgraph.server.config;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads and writes YAML configuration files as maps from dotted keys to text. */
public final class ConfigFile {
  private ConfigFile() {}

  /** Reads {@code file}. Nested keys are joined with '.', and list elements with ','. */
  public static Map<String, String> read(Path file) {
    Map<String, String> textByKey = new TreeMap<>();
    // The token stream keeps each scalar's text: a tree would turn the name 007 into 7.
    try (YAMLParser parser = new YAMLFactory().createParser(file.toFile())) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new IOException("expected a YAML mapping of settings");
      }
      readMapping(parser, "", textByKey);
      // A trailing "---" starts an empty document.
      while (parser.nextToken() != null) {
        if (!parser.currentToken().isScalarValue()
            || !(parser.currentToken() == JsonToken.VALUE_NULL || parser.getText().isEmpty())) {
          throw new IOException("it has a second YAML document; remove the '---' line");
        }
      }
    } catch (IOException e) {
      throw new ConfigurationException(
          "cannot read the configuration " + file + ": " + e.getMessage(), e);
    }
    return textByKey;
  }

  public static void write(Path file, Map<String, String> textByKey) throws IOException {
    new YAMLMapper().writeValue(file.toFile(), new TreeMap<>(textByKey));
  }

  private static void readMapping(YAMLParser parser, String prefix, Map<String, String> textByKey)
      throws IOException {
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      String key = prefix + parser.currentName();
      JsonToken token = parser.nextToken();
      if (token == JsonToken.START_OBJECT) {
        readMapping(parser, key + ".", textByKey);
      } else if (token != JsonToken.VALUE_NULL) {
        String text =
            token == JsonToken.START_ARRAY ? readList(parser, key) : readScalar(parser, key);
        if (textByKey.put(key, text) != null) {
          throw new IOException("setting '" + key + "' is given twice");
        }
      }
    }
  }

  /** Jackson does not resolve an alias, and reports the name of its anchor as the text. */
  private static String readScalar(YAMLParser parser, String key) throws IOException {
    if (parser.isCurrentAlias()) {
      throw new IOException("setting '" + key + "' has a YAML alias; write the value itself");
    }
    return parser.getText();
  }

  private static String readList(YAMLParser parser, String key) throws IOException {
    List<String> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (!parser.currentToken().isScalarValue()) {
        throw new IOException("the elements of setting '" + key + "' must be scalars");
      }
      elements.add(readScalar(parser, key));
    }
    return String.join(",", elements);
  }
}
