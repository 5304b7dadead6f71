package io.raftgraph.server.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamQueryTest {
  @Test
  void labelsAreDecodedAsUtf8WithOrWithoutPercentEncoding() {
    assertThat(parseLabels("label=über&label=%C3%BC&label=a;b"))
        .containsExactly("über", "ü", "a;b");
  }

  @Test
  void noParameterIsDropped() {
    assertThat(parseLabels("label=a&".repeat(1500))).hasSize(1500);
  }

  @Test
  void invalidUtf8IsRefused() {
    assertThatThrownBy(() -> parseLabels("label=%E9")).hasMessageStartingWith("INVALID_ARGUMENT");
  }

  private static List<String> parseLabels(String query) {
    String uri = new String(("/v1/shards/0/changes?" + query).getBytes(UTF_8), ISO_8859_1);
    return StreamQuery.parseRequest(new QueryStringDecoder(uri)).getLabelsList();
  }
}
