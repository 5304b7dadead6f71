package io.raftgraph.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class RangeArrayPoolTest {
  private final RangeArrayPool pool = new RangeArrayPool();

  @Test
  void arrayIsReusedOnceAndOnlyAfterItsLastUse() {
    AtomicBoolean isInUse = new AtomicBoolean(true);
    byte[] array = pool.takeArray(100);
    pool.retireArray(array, isInUse::get);
    assertThat(pool.takeArray(100)).isNotSameAs(array);
    isInUse.set(false);
    assertThat(pool.takeArray(110)).isSameAs(array);
    assertThat(pool.takeArray(100)).isNotSameAs(array);
  }

  @Test
  void shortArrayIsReplaced() {
    pool.retireArray(pool.takeArray(100), () -> false);
    assertThat(pool.takeArray(1000)).hasSizeGreaterThanOrEqualTo(1000);
  }
}
