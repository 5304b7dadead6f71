package io.raftgraph.engine.activity;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.runtime.RequestContext;
import java.lang.reflect.Method;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class TrackedReadTest {
  /** An inherited default would silently hide the client's own context from every read. */
  @Test
  void everyMethodOfTheContextIsOverridden() {
    assertThat(listMethodNames(TrackedRead.class))
        .containsAll(listMethodNames(RequestContext.class));
  }

  private static List<String> listMethodNames(Class<?> type) {
    return Stream.of(type.getDeclaredMethods()).map(Method::getName).toList();
  }
}
