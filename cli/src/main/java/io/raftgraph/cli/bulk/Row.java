package io.raftgraph.cli.bulk;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One record of an input file.
 *
 * @param line the number of its first line, from 1
 * @param values its fields; an empty one is absent
 * @param types the type of each field if the format has types, or else empty
 * @param syntaxError why the record could not be split into fields
 */
record Row(long line, List<String> values, List<FieldType> types, @Nullable String syntaxError) {
  Row(long line, List<String> values) {
    this(line, values, List.of(), null);
  }
}
