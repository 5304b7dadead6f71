package io.raftgraph.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.InternalMetadata;
import io.grpc.InternalStatus;
import io.grpc.Metadata;
import io.grpc.StatusRuntimeException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.MutationResult;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GrpcErrorsTest {
  private static final int DEFAULT_TRAILER_LIMIT_BYTES = 8192;

  /** HTTP/2 counts 32 bytes per field. This also covers the status and the content type. */
  private static final int OVERHEAD_BYTES = 400;

  @ParameterizedTest
  @ValueSource(strings = {"", "x", "%", "語", "😀"})
  void trailersFitTheDefaultLimitForEveryMessageAndResultCount(String character) {
    MutationResult failed = MutationResult.newBuilder().setErrorCode(ErrorCode.NO_QUORUM).build();
    for (int resultCount = 0; resultCount <= Limits.MAX_MUTATION_COUNT; resultCount += 50) {
      StatusRuntimeException failure =
          GrpcErrors.toStatusException(
              Errors.createDetail(ErrorCode.PARTIALLY_APPLIED, character.repeat(10_000)).toBuilder()
                  .addAllResults(Collections.nCopies(resultCount, failed))
                  .build());
      ErrorDetail detail = GrpcErrors.findDetail(failure);
      Metadata description = new Metadata();
      description.put(InternalStatus.MESSAGE_KEY, failure.getStatus().getDescription());

      assertThat(
              Base64.getEncoder().encode(detail.toByteArray()).length
                  + InternalMetadata.serialize(description)[1].length)
          .isLessThan(DEFAULT_TRAILER_LIMIT_BYTES - OVERHEAD_BYTES);
      assertThat(
              detail.getResultsCount()
                  + BitSet.valueOf(detail.getFailedMutationBitmap().toByteArray()).cardinality())
          .isEqualTo(resultCount);
    }
  }
}
