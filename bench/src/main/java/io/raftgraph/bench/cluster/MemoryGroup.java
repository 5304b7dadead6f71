package io.raftgraph.bench.cluster;

import com.google.common.base.Splitter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A new memory cgroup for one node, which limits the page cache that the node fills from then on.
 * It needs root.
 */
public final class MemoryGroup implements Closeable {
  /** The names in one version of the cgroup interface. */
  private record Names(String usageFile, String limitFile, String noLimit, String cacheKey) {}

  private static final Names VERSION_1 =
      new Names("memory.usage_in_bytes", "memory.limit_in_bytes", "-1", "cache");
  private static final Names VERSION_2 = new Names("memory.current", "memory.max", "max", "file");
  private static final Path ROOT = Path.of("/sys/fs/cgroup");
  private static final String VERSION_1_CONTROLLER = ":memory:";

  private final Path directory;
  private final Names names;
  private final Path dataDirectory;

  private MemoryGroup(Path directory, Names names, Path dataDirectory) {
    this.directory = directory;
    this.names = names;
    this.dataDirectory = dataDirectory;
  }

  /** Moves the node with {@code pid} and {@code dataDirectory} into a new group. */
  public static MemoryGroup create(long pid, Path dataDirectory) throws IOException {
    // In version 2, a group with processes cannot have children with limits.
    Path parent = ROOT;
    Names names = VERSION_2;
    for (String line : Files.readAllLines(Path.of("/proc/self/cgroup"))) {
      if (line.contains(VERSION_1_CONTROLLER)) {
        parent = Path.of(ROOT + "/memory" + line.substring(line.indexOf('/')));
        names = VERSION_1;
      }
    }
    Path directory = parent.resolve("raftgraph-bench-" + pid);
    try {
      Files.createDirectory(directory);
      Files.writeString(directory.resolve("cgroup.procs"), Long.toString(pid));
    } catch (IOException e) {
      Files.deleteIfExists(directory);
      throw new IOException("cannot create the memory cgroup " + directory + "; run as root", e);
    }
    return new MemoryGroup(directory, names, dataDirectory);
  }

  /** Returns the size of the latest snapshot of each of the node's shards. */
  public long measureSnapshotBytes() throws IOException {
    try (Stream<Path> shards = Files.list(dataDirectory.resolve("shards"))) {
      return shards.mapToLong(MemoryGroup::measureLatestSnapshot).sum();
    }
  }

  private static long measureLatestSnapshot(Path shardDirectory) {
    String[] fileNames = shardDirectory.toFile().list((_, name) -> name.endsWith(".snapshot"));
    return Stream.ofNullable(fileNames)
        .flatMap(Stream::of)
        .max(String::compareTo)
        .map(name -> shardDirectory.resolve(name).toFile().length())
        .orElse(0L);
  }

  /** Limits the group to the memory that it cannot evict now, plus {@code cacheBytes}. */
  public void limitPageCache(long cacheBytes) throws IOException {
    Map<String, Long> statistics = new HashMap<>();
    for (String line : Files.readAllLines(directory.resolve("memory.stat"))) {
      List<String> fields = Splitter.on(' ').splitToList(line);
      statistics.put(fields.getFirst(), Long.valueOf(fields.getLast()));
    }
    // ZGC's heap is shared memory, which counts as cache.
    long evictableBytes =
        statistics.getOrDefault(names.cacheKey, 0L) - statistics.getOrDefault("shmem", 0L);
    long usedBytes = Long.parseLong(Files.readString(directory.resolve(names.usageFile)).strip());
    writeLimit(Long.toString(usedBytes - evictableBytes + cacheBytes));
  }

  public void removeLimit() throws IOException {
    writeLimit(names.noLimit);
  }

  private void writeLimit(String limit) throws IOException {
    Files.writeString(directory.resolve(names.limitFile), limit);
  }

  /** Deletes the group, whose node must have exited. */
  @Override
  public void close() throws IOException {
    Files.delete(directory);
  }
}
