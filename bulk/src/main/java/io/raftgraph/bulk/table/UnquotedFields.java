package io.raftgraph.bulk.table;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import org.agrona.collections.IntArrayList;

/**
 * The fields of a line of delimited text that has no quotes. Each becomes a string only when it is
 * read, because the first pass of an import reads few of them.
 */
final class UnquotedFields extends AbstractList<String> implements RandomAccess {
  /** Receives the lines of a text in order. */
  @FunctionalInterface
  interface LineConsumer {
    void acceptLine(int lineIndex, List<String> fields);
  }

  private final String text;

  /** The offset of each field, and of a further one after the last. */
  private final int[] offsets;

  private UnquotedFields(String text, int[] offsets) {
    this.text = text;
    this.offsets = offsets;
  }

  /** Splits {@code text}, whose lines end with a line feed, a carriage return or both. */
  static void splitLines(String text, char delimiter, LineConsumer consumer) {
    IntArrayList offsets = new IntArrayList();
    int nextDelimiter = -1;
    int nextLineFeed = -1;
    int nextReturn = -1;
    for (int start = 0, lineIndex = 0; start < text.length(); lineIndex++) {
      nextLineFeed = findNext(text, '\n', start, nextLineFeed);
      nextReturn = findNext(text, '\r', start, nextReturn);
      int end = Math.min(nextLineFeed, nextReturn);
      offsets.clear();
      for (; start <= end; start = nextDelimiter + 1) {
        offsets.addInt(start);
        nextDelimiter = findNext(text, delimiter, start, nextDelimiter);
      }
      offsets.addInt(end + 1);
      consumer.acceptLine(lineIndex, new UnquotedFields(text, offsets.toIntArray()));
      start = nextLineFeed == end + 1 ? end + 2 : end + 1;
    }
  }

  @Override
  public String get(int index) {
    return text.substring(offsets[index], offsets[index + 1] - 1).strip();
  }

  @Override
  public int size() {
    return offsets.length - 1;
  }

  /**
   * Returns the first offset of {@code character} from {@code start} on, or the length of {@code
   * text}.
   */
  private static int findNext(String text, char character, int start, int previousResult) {
    int offset = previousResult >= start ? previousResult : text.indexOf(character, start);
    return offset < 0 ? text.length() : offset;
  }
}
