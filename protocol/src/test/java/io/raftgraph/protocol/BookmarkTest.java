package io.raftgraph.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class BookmarkTest {
  private final Bookmark bookmark = new Bookmark(-7, new TreeMap<>(Map.of(0, 5L, 1000, 1L << 40)));

  @Test
  void mergedBookmarkKeepsTheHighestIndexesThroughItsTextForm() {
    Bookmark later = new Bookmark(-7, new TreeMap<>(Map.of(0, 9L, 1000, 2L)));

    assertThat(Bookmark.decode(bookmark.mergeWith(later).encode()))
        .isEqualTo(new Bookmark(-7, new TreeMap<>(Map.of(0, 9L, 1000, 1L << 40))));
  }

  @Test
  void malformedTextIsAnInvalidArgument() {
    String text = bookmark.encode();
    for (String malformed :
        List.of("", "not base64!", text.substring(0, 20), "B" + text.substring(1))) {
      assertThatThrownBy(() -> Bookmark.decode(malformed))
          .hasMessageStartingWith("INVALID_ARGUMENT");
    }
  }
}
