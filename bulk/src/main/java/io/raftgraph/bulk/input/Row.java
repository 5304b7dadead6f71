package io.raftgraph.bulk.input;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One record of an input file.
 *
 * @param line the number of its first line, from 1
 * @param values its fields
 * @param types the type of each field, null for an absent one; empty if the format has no types
 * @param syntaxError why the record could not be split into fields
 */
public record Row(
    long line, List<String> values, List<@Nullable FieldType> types, @Nullable String syntaxError) {
  public Row(long line, List<String> values) {
    this(line, values, List.of(), null);
  }

  /** Only a format with types distinguishes an empty string from an absent value. */
  public boolean hasValue(int index) {
    return types.isEmpty() ? !values.get(index).isEmpty() : types.get(index) != null;
  }
}
