package io.raftgraph.testing.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import io.raftgraph.client.Elements;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.server.json.ProtoJson;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Builds requests, and asserts errors. */
final class TestRequests {
  private TestRequests() {}

  static VertexId createAccount(Object key) {
    return Elements.createVertexId("account", key.toString());
  }

  /** Parses JSON in which {@code '} is a double quote and {@code @} is the account with key 0. */
  static <B extends Message.Builder> B parseJson(String json, B builder) {
    String text = json.replace("@", "{'label': 'account', 'key': '0'}").replace('\'', '"');
    return ProtoJson.parse(text.getBytes(UTF_8), builder);
  }

  /** Returns a traversal from the account with key 0 that has the JSON {@code fields}. */
  static TraverseRequest parseTraversal(String fields) {
    return parseJson("{'start': [@], " + fields + "}", TraverseRequest.newBuilder()).build();
  }

  static void assertFails(ThrowingCallable call, ErrorCode expectedCode, String expectedText) {
    assertThatThrownBy(call)
        .isInstanceOf(RaftGraphException.class)
        .hasMessageStartingWith(expectedCode.name())
        .hasMessageContaining(expectedText);
  }
}
