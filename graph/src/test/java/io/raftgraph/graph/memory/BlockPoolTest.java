package io.raftgraph.graph.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.agrona.UnsafeApi;
import org.junit.jupiter.api.Test;

class BlockPoolTest {
  private final BlockPool pool = new BlockPool();

  private record Block(long address, int byteCount, long marker) {}

  @Test
  void freedBlockIsReused() {
    long address = pool.allocateBlock(BlockPool.MAX_BLOCK_BYTES);
    pool.freeBlock(address, BlockPool.MAX_BLOCK_BYTES);

    assertThat(pool.allocateBlock(BlockPool.MAX_BLOCK_BYTES)).isEqualTo(address);
  }

  @Test
  void blocksOfConcurrentThreadsNeverOverlap() {
    IntStream.range(0, 4)
        .parallel()
        .forEach(
            seed -> {
              Random random = new Random(seed);
              List<Block> blocks = new ArrayList<>();
              for (int step = 0; step < 20_000; step++) {
                blocks.add(
                    allocateMarkedBlock(
                        (1024 << random.nextInt(10)) + (step % 7 == 0 ? 8 : 0), random.nextLong()));
                if (blocks.size() > 50) {
                  checkAndFreeBlock(blocks.remove(random.nextInt(blocks.size())));
                }
                pool.extendReserve();
              }
              blocks.forEach(this::checkAndFreeBlock);
            });
  }

  @Test
  void releasingExcessMemoryKeepsUsedBlocks() {
    int blockBytes = BlockPool.MAX_BLOCK_BYTES / 4;
    List<Block> usedBlocks = new ArrayList<>();
    List<Long> untouchedBlocks = new ArrayList<>();
    for (int index = 1; index <= 1000; index++) {
      if (index % 101 == 0) {
        usedBlocks.add(allocateMarkedBlock(blockBytes, index));
      } else {
        untouchedBlocks.add(pool.allocateBlock(blockBytes));
      }
    }
    untouchedBlocks.forEach(address -> pool.freeBlock(address, blockBytes));
    assertThat(pool.getFreeBytes()).isGreaterThan(400 << 20);

    pool.releaseExcessMemory();

    assertThat(pool.getFreeBytes()).isLessThanOrEqualTo(128 << 20);
    usedBlocks.forEach(this::checkAndFreeBlock);
  }

  private Block allocateMarkedBlock(int byteCount, long marker) {
    long address = pool.allocateBlock(byteCount);
    UnsafeApi.putLong(address, marker);
    UnsafeApi.putLong(address + byteCount - Long.BYTES, marker);
    return new Block(address, byteCount, marker);
  }

  private void checkAndFreeBlock(Block block) {
    assertThat(UnsafeApi.getLong(block.address())).isEqualTo(block.marker());
    assertThat(UnsafeApi.getLong(block.address() + block.byteCount() - Long.BYTES))
        .isEqualTo(block.marker());
    pool.freeBlock(block.address(), block.byteCount());
  }
}
