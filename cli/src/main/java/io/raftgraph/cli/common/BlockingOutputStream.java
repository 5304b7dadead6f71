package io.raftgraph.cli.common;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Writes to an inherited descriptor, and waits for its reader even if another process has set
 * {@code O_NONBLOCK}. For {@code EAGAIN}, a {@link FileOutputStream} throws, whereas its channel
 * returns 0.
 */
public class BlockingOutputStream extends OutputStream {
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private final FileChannel channel;

  public BlockingOutputStream(FileDescriptor descriptor) {
    channel = new FileOutputStream(descriptor).getChannel();
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes, offset, length);
    // The channel would close the descriptor for a thread that reports its own interruption.
    boolean wasInterrupted = Thread.interrupted();
    try {
      while (buffer.hasRemaining()) {
        if (channel.write(buffer) == 0) {
          LockSupport.parkNanos(RETRY_DELAY_NS);
        }
      }
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
