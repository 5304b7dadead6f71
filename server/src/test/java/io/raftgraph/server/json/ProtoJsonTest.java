package io.raftgraph.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.ResetGroupRequest;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.WriteRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtoJsonTest {
  private static <B extends Message.Builder> B parse(String json, B builder) {
    return ProtoJson.parse(json.replace('\'', '"').getBytes(UTF_8), builder);
  }

  private static String print(Message message) {
    return ProtoJson.toText(message).replace('"', '\'');
  }

  @Test
  void propertiesKeepTheirTypesAndExactValues() {
    String json =
        "{'big':9007199254740993,'min':-9223372036854775808,'double':1.0,'text':'007é','flag':false,'list':[1,'a',2.5],'empty':[],'removed':null}";
    PropertyMap map = parse(json, PropertyMap.newBuilder()).build();

    assertThat(map.getProperties(0).getIntegerValue()).isEqualTo(9007199254740993L);
    assertThat(map.getProperties(2).hasDoubleValue()).isTrue();
    assertThat(print(map)).isEqualTo(json);
  }

  @Test
  void similarNamesDoNotOverflowASharedTable() {
    for (int index = 0; index < 8000; index++) {
      String name =
          "requests_from_10.%d.%d.%d"
              .formatted(100 + index / 400, 100 + index / 20 % 20, 100 + index % 20);
      assertThat(parse("{'" + name + "':1}", PropertyMap.newBuilder()).getProperties(0).getName())
          .isEqualTo(name);
    }
  }

  @Test
  void invalidUtf8IsRefused() {
    byte[] json = {'{', '"', 'a', '"', ':', '"', (byte) 0xE9, '"', '}'};
    assertThatThrownBy(() -> ProtoJson.parse(json, PropertyMap.newBuilder()))
        .hasMessageStartingWith("INVALID_ARGUMENT");
  }

  @Test
  void zeroSetsAnOptionalFieldAndNullDoesNot() {
    assertThat(parse("{'expected_version':0}", PutVertex.newBuilder()).hasExpectedVersion())
        .isTrue();
    assertThat(parse("{'expected_version':null}", PutVertex.newBuilder()).hasExpectedVersion())
        .isFalse();
  }

  @Test
  void defaultScalarsArePrintedAndAbsentOptionalFieldsAreNot() {
    assertThat(
            print(MutationResult.newBuilder().setOutcome(MutationResult.Outcome.CREATED).build()))
        .isEqualTo("{'outcome':'CREATED','shard':0,'version':0}");
  }

  @Test
  void errorHasOnlyTheFieldsOfItsCode() {
    assertThat(ProtoJson.toErrorText(Errors.createDetail(ErrorCode.OVERLOADED, "retry")))
        .isEqualTo("{\"error\":{\"code\":\"OVERLOADED\",\"message\":\"retry\"}}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      ``                                                     | the request must be an object
      ['secret']                                             | the request must be an object
      {} {}                                                  | content after the end
      {'request_id':secret}                                  | malformed JSON
      {'request_id':'secret'                                 | malformed JSON
      {'request_id':'secret','request_id':'b'}               | duplicate field
      {'requestId':'secret'}                                 | /requestId is an unknown field
      {'request_id':7}                                       | /request_id must be a string
      {'request_id':'secret\\ud800'}                         | unpaired
      {'timeout_ms':-1}                                      | unsigned 32-bit
      {'timeout_ms':4294967296}                              | unsigned 32-bit
      {'timeout_ms':1.5}                                     | must be an integer
      {'allow_partial':'secret'}                             | true or false
      {'mutations':{}}                                       | must be an array
      {'mutations':[null]}                                   | /mutations/0 must be an object
      {'mutations':[{'put_vertex':{},'put_edge':{}}]}        | cannot be combined with put_vertex
      {'mutations':[{'put_edge':{'timestamp_merge':'secret'}}]} | one of [REPLACE, MAX, KEEP]
      {'mutations':[{'put_edge':{'properties':{'a':9223372036854775808}}}]} | signed 64-bit
      {'mutations':[{'put_edge':{'properties':{'a':1e999}}}]}  | range of a double
      {'mutations':[{'put_edge':{'properties':{'a':[[1]]}}}]}  | flat list
      {'mutations':[{'put_edge':{'properties':{'a':{}}}}]}     | flat list
      """)
  void invalidInputIsRefusedWithoutQuotingValues(String json, String expectedMessage) {
    assertThatThrownBy(() -> parse(json, WriteRequest.newBuilder()))
        .isInstanceOf(RaftGraphException.class)
        .hasMessageStartingWith("INVALID_ARGUMENT")
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("secret");
  }

  @Test
  void deepNestingIsRefused() {
    assertThatThrownBy(() -> parse("{'not':".repeat(10_000), Filter.newBuilder()))
        .isInstanceOf(RaftGraphException.class)
        .hasMessageContaining("nested deeper");
  }

  @Test
  void encodingIsCanonicalWhateverTheOrderOfMembersAndDefaults() throws IOException {
    Map<Message, String> documents =
        Map.of(
            WriteRequest.getDefaultInstance(),
"""
{"mutations": [{"put_edge": {"expected_version": 0, "properties": {"b": -1, "": 0.0, "a": [false]},
  "replace": false, "key": "", "target": {"key": "%s", "label": "x"}, "label": "y"}}],
 "timeout_ms": 0, "request_id": "r"}
"""
                .formatted("k".repeat(300)),
            SubscribeRequest.getDefaultInstance(),
"""
{"operations": [], "follow": false, "shard": 4294967295}
""",
            ResetGroupRequest.getDefaultInstance(),
"""
{"shards": [0, 300], "from": "FROM_UNSPECIFIED", "group": "g"}
""");
    for (Map.Entry<Message, String> document : documents.entrySet()) {
      byte[] encoded =
          ProtoJson.toProtobuf(
              document.getValue().getBytes(UTF_8), document.getKey().getDescriptorForType());

      assertThat(encoded)
          .isNotEmpty()
          .isEqualTo(document.getKey().getParserForType().parseFrom(encoded).toByteArray());
    }
  }

  @Test
  void interleavedAndRepeatedFieldsAreWrittenAsProtobufMergesThem() throws IOException {
    TraverseResponse.Builder first = TraverseResponse.newBuilder().setEdgesExamined(1);
    first.addVerticesBuilder().setKey("a");
    first.getAggregatesBuilder().setCountEdges(2);
    TraverseResponse.Builder second = TraverseResponse.newBuilder().setEdgesExamined(3);
    second.addVerticesBuilder().setKey("b");
    second.getAggregatesBuilder().setCountVertices(4);
    byte[] encoded =
        first.build().toByteString().concat(second.build().toByteString()).toByteArray();
    ByteArrayOutputStream json = new ByteArrayOutputStream();

    ProtoJson.writeLine(
        json, TraverseResponse.getDescriptor(), FieldSelection.ALL, Slice.of(encoded));

    assertThat(json.toString(UTF_8))
        .isEqualTo(ProtoJson.toText(TraverseResponse.parseFrom(encoded)) + "\n");
  }
}
