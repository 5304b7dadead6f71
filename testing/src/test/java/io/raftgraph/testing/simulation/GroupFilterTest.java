package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.ScriptedStreams.createClaim;
import static io.raftgraph.testing.simulation.ScriptedStreams.getKeys;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.raftgraph.protocol.v1.AcknowledgeRequest;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.StreamFilter;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import io.raftgraph.protocol.v1.UpdateGroupRequest;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Members that state their filter only in their subscriptions. */
class GroupFilterTest {
  @AutoClose private final ScriptedStreams streams = new ScriptedStreams(3, Map.of());

  @Test
  void firstSubscriptionFixesTheFilterForItsOwnAndLaterEpochs() {
    SubscribeRequest.Builder claim = joinGroup("first");
    String token = streams.readToEnd(claim.clone().addLabels("account")).getToken();
    streams.putVertex("card");

    assertRefused(claim.clone().addLabels("device"));
    assertRefused(claim.clone().addLabels("device").setToken(token));
    assertRefused(claim);
    streams.leaveGroup("risk", "first");
    claim = joinGroup("second");
    assertRefused(claim.clone().addLabels("device"));

    assertThat(getKeys(streams.readToEnd(claim.addLabels("account")))).containsExactly("card");
    assertThat(streams.describeGroup("risk").getFilter().getLabelsList())
        .containsExactly("account");
  }

  @Test
  void updateFencesARemovedMemberThatHasTheFormerFilter() {
    SubscribeRequest.Builder claim = joinGroup("removed").addLabels("device");
    streams.putVertex("card");
    String token = streams.readToEnd(claim).getToken();
    UpdateGroupRequest update =
        UpdateGroupRequest.newBuilder()
            .setGroup("risk")
            .setFilter(StreamFilter.newBuilder().addLabels("account"))
            .build();
    assertError(update, ErrorCode.CONDITION_FAILED);
    streams.leaveGroup("risk", "removed");
    assertError(update.toBuilder().clearFilter().build(), ErrorCode.INVALID_ARGUMENT);

    streams.requireSuccess(update);

    assertError(
        AcknowledgeRequest.newBuilder()
            .setGroup("risk")
            .setEpoch(claim.getEpoch())
            .setToken(token)
            .build(),
        ErrorCode.FENCED);
    assertThat(getKeys(streams.readToEnd(joinGroup("next").addLabels("account"))))
        .containsExactly("card");
  }

  private SubscribeRequest.Builder joinGroup(String member) {
    return createClaim("risk", streams.joinGroup("risk", member, From.LATEST));
  }

  private void assertRefused(SubscribeRequest.Builder request) {
    RecordingSubscriber subscriber = streams.readToEnd(request);
    assertThat(subscriber.batches).isEmpty();
    assertThat(subscriber.error.getCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
  }

  private void assertError(Message request, ErrorCode expectedCode) {
    assertThat(streams.callNode(request))
        .isInstanceOfSatisfying(
            ErrorDetail.class, error -> assertThat(error.getCode()).isEqualTo(expectedCode));
  }
}
