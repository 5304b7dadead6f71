package io.raftgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestSchemaTest {
  private final RequestSchema schema =
      ApiMethods.getByRequestType(TraverseRequest.getDescriptor()).requestSchema();

  private static byte[] encodeRequest(Filter filter) {
    return TraverseRequest.newBuilder()
        .addSteps(Step.newBuilder().setLimit(3).setEdgeFilter(filter))
        .build()
        .toByteArray();
  }

  @Test
  void nestedFieldsAreCounted() {
    assertThat(
            schema.countFields(
                new WireReader(encodeRequest(Filter.newBuilder().setProperty("amount").build()))))
        .isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {Filter.PROPERTY_FIELD_NUMBER, 999})
  void unknownNumberOrWrongWireTypeIsRefused(int fieldNumber) {
    UnknownFieldSet fields = UnknownFieldSet.newBuilder().mergeVarintField(fieldNumber, 1).build();
    byte[] request = encodeRequest(Filter.newBuilder().setUnknownFields(fields).build());

    assertThatThrownBy(() -> schema.countFields(new WireReader(request)))
        .hasMessage("Filter has the unknown field " + fieldNumber);
  }

  @Test
  void deepNestingIsRefused() {
    Filter filter = Filter.getDefaultInstance();
    for (int depth = 0; depth < 200; depth++) {
      filter = Filter.newBuilder().setNot(filter).build();
    }
    byte[] request = encodeRequest(filter);

    assertThatThrownBy(() -> schema.countFields(new WireReader(request)))
        .hasMessageContaining("nested deeper");
  }

  @Test
  void everyTruncationIsRefused() {
    byte[] request =
        encodeRequest(
            Filter.newBuilder()
                .setProperty("amount")
                .setGt(Value.newBuilder().setDoubleValue(1))
                .build());
    for (int length = 1; length < request.length; length++) {
      WireReader input = new WireReader(request, 0, length);
      assertThatThrownBy(() -> schema.countFields(input))
          .isInstanceOf(MalformedDataException.class);
    }
  }
}
