package io.raftgraph.engine.index.message;

import com.github.luben.zstd.Zstd;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/** Wraps the replies that hold pages of a log or a snapshot. Both directions block. */
public final class PageCodec {
  private static final int COMPRESSION_LEVEL = 1;

  private PageCodec() {}

  public static WireWriter encodePage(WireWriter page, boolean isCompressed) {
    WireWriter reply = new WireWriter(page.size() + Long.BYTES);
    reply.writeBoolean(isCompressed).writeVarint(page.size());
    return isCompressed
        ? reply.writeRaw(Zstd.compress(page.toByteArray(), COMPRESSION_LEVEL))
        : reply.writeRaw(page.array(), 0, page.size());
  }

  public static WireReader decodePage(byte[] reply) {
    WireReader input = new WireReader(reply);
    boolean isCompressed = input.readBoolean();
    int pageBytes = input.readVarint32();
    return isCompressed
        ? new WireReader(Zstd.decompress(input.readRaw(input.remaining()), pageBytes))
        : input;
  }
}
