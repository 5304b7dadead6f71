package io.raftgraph.bolt.codec;

import io.netty.buffer.ByteBuf;

/** Selects the protocol version from the first bytes of a connection. */
public final class Handshake {
  public static final int REQUEST_BYTES = 20;
  public static final int MAGIC = 0x6060B017;
  public static final int NO_VERSION = -1;

  private static final int MAJOR_VERSION = 5;
  private static final int MAX_MINOR_VERSION = 4;
  private static final int PROPOSAL_COUNT = 4;

  private Handshake() {}

  /** Returns the minor version for the first acceptable proposal, or {@link #NO_VERSION}. */
  public static int selectMinorVersion(ByteBuf request) {
    for (int index = 1; index <= PROPOSAL_COUNT; index++) {
      int proposal = request.getInt(request.readerIndex() + index * Integer.BYTES);
      int highestMinor = (proposal >> 8) & 0xFF;
      int lowestMinor = highestMinor - ((proposal >> 16) & 0xFF);
      if ((proposal & 0xFF) == MAJOR_VERSION && lowestMinor <= MAX_MINOR_VERSION) {
        return Math.min(highestMinor, MAX_MINOR_VERSION);
      }
    }
    return NO_VERSION;
  }

  public static int encodeResponse(int minorVersion) {
    return minorVersion == NO_VERSION ? 0 : (minorVersion << 8) | MAJOR_VERSION;
  }
}
