package io.raftgraph.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.graph.memory.CLibrary;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The standard output of the process. Bytes are safe in a regular file once it is synced, in a pipe
 * once they are read, and in a terminal or a socket once they are written.
 */
public final class StandardOutput extends PrintWriter implements DurableOutput {
  private static final Path PATH = Path.of("/dev/fd/1");
  private static final int DESCRIPTOR = 1;
  private static final int FILE_TYPE_MASK = 0xF000;
  private static final int REGULAR_FILE_TYPE = 0x8000;
  private static final int PIPE_TYPE = 0x1000;
  private static final int POLL_INTERVAL_MS = 5;

  /** Excludes a write that is in progress. */
  private final AtomicLong writtenBytes;

  private long lastSyncBytes;
  private CompletableFuture<?> lastSync = CompletableFuture.completedFuture(null);

  public StandardOutput() {
    this(new AtomicLong());
  }

  private StandardOutput(AtomicLong writtenBytes) {
    super(
        new FileOutputStream(FileDescriptor.out) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            super.write(bytes, offset, length);
            writtenBytes.addAndGet(length);
          }
        },
        true,
        UTF_8);
    this.writtenBytes = writtenBytes;
  }

  /** After one failure every later call fails, because a repeated fsync may hide lost pages. */
  @Override
  public synchronized CompletableFuture<?> syncOutput() {
    long byteCount = writtenBytes.get();
    if (byteCount > lastSyncBytes) {
      lastSyncBytes = byteCount;
      lastSync = lastSync.thenRunAsync(() -> syncBytes(byteCount));
    }
    return lastSync.copy();
  }

  private void syncBytes(long byteCount) {
    try {
      int mode = Files.exists(PATH) ? (int) Files.getAttribute(PATH, "unix:mode") : 0;
      if ((mode & FILE_TYPE_MASK) == REGULAR_FILE_TYPE) {
        FileDescriptor.out.sync();
      } else if ((mode & FILE_TYPE_MASK) == PIPE_TYPE) {
        waitUntilRead(byteCount);
      }
    } catch (IOException e) {
      throw new CommandException("cannot write to standard output: " + e.getMessage());
    }
  }

  private void waitUntilRead(long byteCount) throws IOException {
    // Either end of a pipe reports its unread bytes. Closing this stream would close the
    // descriptor.
    FileInputStream pipe = new FileInputStream(FileDescriptor.out);
    boolean isClosed = false;
    while (writtenBytes.get() - pipe.available() < byteCount) {
      if (isClosed) {
        throw new IOException("its reader ended before the last line");
      }
      isClosed = pollReaderClosed();
    }
  }

  /** Waits for up to {@code POLL_INTERVAL_MS}. */
  private static boolean pollReaderClosed() {
    try (Arena arena = Arena.ofConfined()) {
      // A struct pollfd without events, so that only POLLERR and POLLHUP are reported.
      MemorySegment request = arena.allocateFrom(ValueLayout.JAVA_INT, DESCRIPTOR, 0);
      return (int) CLibrary.callFunction("poll", request.address(), 1, POLL_INTERVAL_MS) > 0;
    }
  }
}
