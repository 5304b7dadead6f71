package io.raftgraph.graph.mutation;

import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.MalformedDataException;
import java.util.Arrays;

/** A reason, found in the shard's state, for which a valid mutation cannot be applied. */
public enum Rejection {
  CONDITION_FAILED(
      1,
      ErrorCode.CONDITION_FAILED,
      "expected_version differs from the element's version; read the element again"),
  INCREMENT_NOT_NUMERIC(
      2, ErrorCode.INVALID_ARGUMENT, "increments names a property whose value is not a number"),
  INCREMENT_OVERFLOW(
      3,
      ErrorCode.INVALID_ARGUMENT,
      "increments would exceed the range of a 64-bit integer or a double"),
  PROPERTIES_TOO_LARGE(
      4,
      ErrorCode.LIMIT_EXCEEDED,
      "the merged properties would exceed "
          + Limits.MAX_PROPERTIES_BYTES
          + " bytes; remove some, or use replace"),
  CHANGES_TOO_LARGE(
      5,
      ErrorCode.LIMIT_EXCEEDED,
      "the request's changes in one shard, with before and after images, would exceed "
          + Limits.MAX_CHANGE_BYTES_PER_SHARD
          + " bytes; split the request"),
  /** The only transient rejection, so it is not logged as the request's outcome. */
  DELETION_IN_PROGRESS(
      6,
      ErrorCode.UNAVAILABLE,
      "a delete_vertex of a named vertex, an erasure of a named edge, a change to a schema that the write violates, the commit of many edges that the write reads, or the computation of window aggregates is in progress; retry later"),
  ELEMENT_MISSING(
      7, ErrorCode.CONDITION_FAILED, "if_exists is set, and the element does not exist"),
  FILTER_MISMATCH(8, ErrorCode.CONDITION_FAILED, "the element's properties do not match if_match"),
  READS_TOO_LARGE(
      9,
      ErrorCode.LIMIT_EXCEEDED,
      "the stored properties and edge lists that the request reads in one shard exceed "
          + Limits.MAX_READ_BYTES_PER_SHARD
          + " bytes; split the request"),
  /** Its detail names the limit. */
  WINDOW_LIMIT_EXCEEDED(
      10, ErrorCode.CONDITION_FAILED, "with this edge, the source's window would exceed "),
  WINDOW_NOT_NUMERIC(
      11,
      ErrorCode.INVALID_ARGUMENT,
      "the property of if_within has a value in the window that is not a number"),
  WINDOW_TOO_LARGE(
      12,
      ErrorCode.LIMIT_EXCEEDED,
      "the window of if_within has more than %d edges or %d bytes; declare window_aggregates for its label and property in the schema"
          .formatted(Limits.MAX_UNDECLARED_WINDOW_EDGES, Limits.MAX_READ_BYTES_PER_SHARD)),
  VERTEX_HAS_EDGES(
      13, ErrorCode.CONDITION_FAILED, "if_no_edges is set, and the vertex has an edge"),
  EDGE_CHANGED(
      18, ErrorCode.CONDITION_FAILED, "if_edges_unchanged is set, and an edge was put or deleted"),
  LOCK_NOT_HELD(19, ErrorCode.CONDITION_FAILED, "another holder has the lock, or it was lost"),
  /** Its description is logged with each rejection. */
  SCHEMA_VIOLATION(20, ErrorCode.INVALID_ARGUMENT, "");

  /** Ends the evaluation of a request. */
  public static final class RejectedException extends RuntimeException {
    private final Rejection rejection;
    private final String detail;

    public RejectedException(Rejection rejection) {
      this(rejection, "");
    }

    /** {@code detail} follows the description, and must contain no key or property value. */
    public RejectedException(Rejection rejection, String detail) {
      super(rejection.name(), null, false, false);
      this.rejection = rejection;
      this.detail = detail;
    }

    public Rejection getRejection() {
      return rejection;
    }

    public String getDetail() {
      return detail;
    }
  }

  /** Part of the log format. */
  final int code;

  private final ErrorCode errorCode;
  private final String description;

  Rejection(int code, ErrorCode errorCode, String description) {
    this.code = code;
    this.errorCode = errorCode;
    this.description = description;
  }

  static Rejection fromCode(int code) {
    return Arrays.stream(values())
        .filter(rejection -> rejection.code == code)
        .findFirst()
        .orElseThrow(() -> new MalformedDataException("rejection code " + code + " is unknown"));
  }

  /** Returns whether {@link #createError(String)} of this rejection has created {@code error}. */
  public boolean isCauseOf(ErrorDetail error) {
    return error.getCode() == errorCode && error.getMessage().endsWith(description);
  }

  public ErrorDetail createError(String location) {
    return createError(location, "");
  }

  public ErrorDetail createError(String location, String detail) {
    return Errors.createDetail(errorCode, location + ": " + description + detail);
  }
}
