package io.raftgraph.storage.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The content of one file: what reads see, what the device holds, and the writes in between. */
final class SimulatedInode {
  /** The unit that a device writes atomically. */
  private static final int SECTOR_SIZE = 512;

  /** A write of {@code bytes} at {@code position}, or a truncation if {@code bytes} is null. */
  private record Modification(int position, byte @Nullable [] bytes) {}

  /** A growable byte array; bytes past {@code size} are zero. */
  private static final class Content {
    byte[] bytes;
    int size;

    Content(byte[] bytes) {
      this.bytes = bytes;
      this.size = bytes.length;
    }

    void resize(int newSize) {
      if (newSize > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(newSize, bytes.length * 2));
      } else if (newSize < size) {
        Arrays.fill(bytes, newSize, size, (byte) 0);
      }
      size = newSize;
    }

    void apply(Modification modification) {
      byte[] source = modification.bytes();
      if (source == null) {
        resize(Math.min(size, modification.position()));
      } else {
        resize(Math.max(size, modification.position() + source.length));
        System.arraycopy(source, 0, bytes, modification.position(), source.length);
      }
    }
  }

  private final List<Modification> unsynced = new ArrayList<>();
  private final Content durable;
  private final List<BooleanSupplier> mappings = new ArrayList<>();
  private Content cached;
  private long unreadableOffset = -1;

  SimulatedInode(byte[] content) {
    durable = new Content(content.clone());
    cached = new Content(content.clone());
  }

  int getSize() {
    return cached.size;
  }

  /** Returns the array whose first {@link #getSize} bytes are the content. */
  byte[] getArray() {
    return cached.bytes;
  }

  void write(int position, byte[] bytes) {
    modify(new Modification(position, bytes));
  }

  void truncate(int size) {
    modify(new Modification(size, null));
  }

  /**
   * Forbids modifications while {@code isMapped} holds. A simulated mapping is a copy, which would
   * hide them.
   */
  void addMapping(BooleanSupplier isMapped) {
    mappings.add(isMapped);
  }

  private void modify(Modification modification) {
    mappings.removeIf(isMapped -> !isMapped.getAsBoolean());
    if (!mappings.isEmpty()) {
      throw new AssertionError("a file is modified while it is mapped");
    }
    cached.apply(modification);
    unsynced.add(modification);
  }

  void sync() {
    unsynced.forEach(durable::apply);
    unsynced.clear();
  }

  /** Like Linux after a failed fsync: the pages stay readable but will never reach the device. */
  void dropUnsyncedWrites() {
    unsynced.clear();
  }

  /** Keeps none, all or a random subset of the unsynced sectors. */
  void losePower(RandomGenerator random) {
    int survivalPercent = unsynced.isEmpty() ? 0 : random.nextInt(-50, 150);
    for (Modification modification : unsynced) {
      byte[] bytes = modification.bytes();
      if (bytes == null) {
        if (random.nextInt(100) < survivalPercent) {
          durable.apply(modification);
        }
        continue;
      }
      for (int offset = 0; offset < bytes.length; ) {
        int position = modification.position() + offset;
        int end = Math.min(bytes.length, offset + SECTOR_SIZE - position % SECTOR_SIZE);
        if (random.nextInt(100) < survivalPercent) {
          durable.apply(new Modification(position, Arrays.copyOfRange(bytes, offset, end)));
        }
        offset = end;
      }
    }
    unsynced.clear();
    cached = new Content(Arrays.copyOf(durable.bytes, durable.size));
  }

  void flipBit(int position, int bitIndex) {
    for (Content content : List.of(cached, durable)) {
      if (position < content.size) {
        content.bytes[position] ^= (byte) (1 << bitIndex);
      }
    }
  }

  void markUnreadable(long offset) {
    unreadableOffset = offset;
  }

  boolean isUnreadable(long start, long end) {
    return start <= unreadableOffset && unreadableOffset < end;
  }
}
