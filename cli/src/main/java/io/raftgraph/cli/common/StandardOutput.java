package io.raftgraph.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.graph.memory.CLibrary;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The standard output of the process. Bytes are safe in a regular file once it is synced, in a pipe
 * or a Unix socket once they are read, in a TCP socket once they are acknowledged, and in a
 * terminal once they are written.
 */
public final class StandardOutput extends PrintWriter implements DurableOutput {
  private static final Path PATH = Path.of("/dev/fd/1");
  private static final int DESCRIPTOR = 1;
  private static final int FILE_TYPE_MASK = 0xF000;
  private static final int REGULAR_FILE_TYPE = 0x8000;
  private static final int PIPE_TYPE = 0x1000;
  private static final int SOCKET_TYPE = 0xC000;
  private static final int SIOCOUTQ = 0x5411;
  private static final int POLLERR = 0x8;
  private static final int POLL_INTERVAL_MS = 5;
  private static final String READER_ENDED_MESSAGE = "its reader ended before the last line";

  /** Excludes a write that is in progress. */
  private final AtomicLong writtenBytes;

  /** Whether a write is in progress or has failed. */
  private final AtomicBoolean hasUnfinishedWrite;

  private long lastSyncBytes;
  private CompletableFuture<?> lastSync = CompletableFuture.completedFuture(null);

  public StandardOutput() {
    this(new AtomicLong(), new AtomicBoolean());
  }

  private StandardOutput(AtomicLong writtenBytes, AtomicBoolean hasUnfinishedWrite) {
    super(
        new BlockingOutputStream(FileDescriptor.out) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            hasUnfinishedWrite.set(true);
            super.write(bytes, offset, length);
            hasUnfinishedWrite.set(false);
            writtenBytes.addAndGet(length);
          }
        },
        true,
        UTF_8);
    this.writtenBytes = writtenBytes;
    this.hasUnfinishedWrite = hasUnfinishedWrite;
  }

  /** Returns whether the output is a pipe or a socket, whose reader can lose what it has read. */
  public boolean hasReader() throws IOException {
    int fileType = readFileType();
    return fileType == PIPE_TYPE || fileType == SOCKET_TYPE;
  }

  public static boolean isTerminal(int descriptor) {
    return (int) CLibrary.callFunction("isatty", descriptor) == 1;
  }

  public boolean isTerminal() {
    return isTerminal(DESCRIPTOR);
  }

  private static int readFileType() throws IOException {
    return Files.exists(PATH) ? (int) Files.getAttribute(PATH, "unix:mode") & FILE_TYPE_MASK : 0;
  }

  /** Ends the partial last line that a full disk or a crash has left in a regular file. */
  public void endPartialLine() throws IOException {
    if (!Files.isRegularFile(PATH) || Files.size(PATH) == 0) {
      return;
    }
    try (RandomAccessFile file = new RandomAccessFile(PATH.toFile(), "r")) {
      file.seek(Math.max(0, file.length() - 1));
      if (file.read() != '\n') {
        println();
      }
    } catch (FileNotFoundException e) {
      // The process may append to the file, but not read it.
    }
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
      int fileType = readFileType();
      if (fileType == REGULAR_FILE_TYPE) {
        FileDescriptor.out.sync();
      } else if (fileType == PIPE_TYPE) {
        waitUntilRead(byteCount);
      } else if (fileType == SOCKET_TYPE) {
        waitUntilSent(byteCount);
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
        throw new IOException(READER_ENDED_MESSAGE);
      }
      isClosed = pollErrors(POLL_INTERVAL_MS) != 0;
    }
  }

  /**
   * A reader that closes its socket also empties the queue. If bytes were unread, that sets an
   * error, which either the poll or a write receives. A shutdown keeps the queue and reports only
   * POLLHUP.
   */
  private void waitUntilSent(long byteCount) throws IOException {
    boolean isSent;
    boolean isClosed = false;
    do {
      isSent = writtenBytes.get() - readSocketQueueSize() >= byteCount;
      int events = pollErrors(isSent ? 0 : POLL_INTERVAL_MS);
      if ((events & POLLERR) != 0
          || (events != 0 && hasUnfinishedWrite.get())
          || (isClosed && !isSent)) {
        throw new IOException(READER_ENDED_MESSAGE);
      }
      isClosed = events != 0;
    } while (!isSent);
  }

  /** Returns an upper bound of the unread bytes, because Linux includes the buffers' overhead. */
  private static int readSocketQueueSize() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment size = arena.allocate(ValueLayout.JAVA_INT);
      CLibrary.callFunction("ioctl", DESCRIPTOR, SIOCOUTQ, size.address());
      return size.get(ValueLayout.JAVA_INT, 0);
    }
  }

  /** Waits for up to {@code timeoutMs}, and returns {@code revents}. */
  private static int pollErrors(int timeoutMs) {
    try (Arena arena = Arena.ofConfined()) {
      // A struct pollfd without events, so that only POLLERR and POLLHUP are reported.
      MemorySegment request = arena.allocateFrom(ValueLayout.JAVA_INT, DESCRIPTOR, 0);
      CLibrary.callFunction("poll", request.address(), 1, timeoutMs);
      return request.get(ValueLayout.JAVA_SHORT, Integer.BYTES + Short.BYTES);
    }
  }
}
