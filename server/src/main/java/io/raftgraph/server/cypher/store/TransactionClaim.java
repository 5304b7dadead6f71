package io.raftgraph.server.cypher.store;

import com.google.protobuf.ByteString;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.engine.wire.proto.ClaimKeyRequest;
import io.raftgraph.engine.wire.proto.ClaimKeyResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.function.Function;

/**
 * Lets at most one attempt of the transactions with one request id write. A repeat runs its
 * statements again, so its mutations and their shards may differ from those of the first attempt.
 *
 * <p>An id has numbered turns, each with two write-once registers. An attempt writes only after it
 * has set a turn's owner. If it then applies nothing, it sets the turn's verdict to released. An
 * attempt that finds another owner sets the verdict to final, and takes the next turn only if the
 * owner's release came first. See journal/repeated-cypher-transactions.md.
 */
public final class TransactionClaim {
  /** Starts no UTF-8 text, so no key equals the request_id of a native write. */
  private static final int OWNER_PREFIX = 0xFE;

  private static final int VERDICT_PREFIX = 0xFF;
  private static final int RELEASED = 1;
  private static final int FINAL = 2;

  private final String requestId;
  private final int attemptId;
  private final Function<ClaimKeyRequest, NativeApi.Reply> sendClaim;
  private int turn;
  private boolean isHeld;

  /** {@code attemptId} must be random. */
  public TransactionClaim(
      String requestId, int attemptId, Function<ClaimKeyRequest, NativeApi.Reply> sendClaim) {
    this.requestId = requestId;
    this.attemptId = attemptId;
    this.sendClaim = sendClaim;
  }

  /** Must precede the first write. Throws if another attempt may have written. */
  public void acquire() {
    while (!isHeld) {
      if (trySetRegister(OWNER_PREFIX, attemptId)) {
        isHeld = true;
      } else if (trySetRegister(VERDICT_PREFIX, FINAL)) {
        throw new CypherException(
            ErrorKind.OUTCOME_UNKNOWN,
            "An earlier attempt with this request id has reached its commit, so this one was not applied; read the data to learn that attempt's result");
      } else {
        turn++;
      }
    }
  }

  /**
   * Returns the error to report for an attempt that ended with {@code error}. Without an effect, it
   * lets a later attempt write.
   */
  public CypherException resolveFailure(CypherException error) {
    ErrorKind kind = error.getKind();
    if (kind.mayHaveWritten() || (!isHeld && (kind.isTransient() || kind == ErrorKind.CANCELLED))) {
      return error;
    }
    try {
      // The writes of an earlier attempt may have caused the error, as with a duplicate key.
      acquire();
    } catch (CypherException e) {
      return e;
    }
    // If this fails, later attempts report an unknown outcome.
    var _ = sendClaim.apply(createRequest(VERDICT_PREFIX, RELEASED));
    return error;
  }

  /** Returns whether the register has {@code value} afterwards. */
  private boolean trySetRegister(int prefix, int value) {
    NativeApi.Reply reply = sendClaim.apply(createRequest(prefix, value));
    if (reply.error() != null) {
      throw NativeErrors.convertError(reply.error());
    }
    return !Messages.parseResponse(reply.response(), ClaimKeyResponse.parser()).getIsTaken();
  }

  private ClaimKeyRequest createRequest(int prefix, int value) {
    WireWriter key = new WireWriter().writeByte(prefix).writeVarint(turn).writeString(requestId);
    return ClaimKeyRequest.newBuilder()
        .setKey(ByteString.copyFrom(key.toByteArray()))
        .setValue(value)
        .build();
  }
}
