package io.raftgraph.kafka;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import java.util.Map;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.jspecify.annotations.Nullable;

/** How a record's value is passed to Connect. */
enum ValueFormat {
  /** A map without a schema, whose fields transformations can read. */
  MAP,

  /**
   * JSON text. Connect takes a global lock for each field of a map, so text is over twice as fast.
   * It is not the default, because Connect's usual JsonConverter would quote it. Choose it unless a
   * transformation needs the fields. See journal/kafka-connector.md.
   */
  TEXT;

  private static final Gson JSON =
      new GsonBuilder().serializeNulls().disableHtmlEscaping().create();

  SchemaAndValue convertValue(Map<String, @Nullable Object> value) {
    return this == MAP
        ? new SchemaAndValue(null, value)
        : new SchemaAndValue(Schema.STRING_SCHEMA, JSON.toJson(value));
  }
}
