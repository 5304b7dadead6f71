package io.raftgraph.engine.stream.group;

import io.raftgraph.engine.stream.position.GroupPosition;
import io.raftgraph.protocol.v1.StreamFilter;
import io.raftgraph.testing.upgrade.Samples;
import java.util.List;

/** See {@link Samples}. */
public final class GroupSamples {
  private GroupSamples() {}

  public static void addTo(Samples samples) {
    GroupState state =
        new GroupState(3, GroupPosition.createStart(Samples.TOKEN), 201).setCreatedPlanEpoch(7);
    state.addMember("first", 0);
    state.addMember("second", 0);
    samples.add("GroupState", state.encode());
    GroupFilter filter =
        GroupFilter.fromMessage(StreamFilter.newBuilder().addLabels("paid").build());
    state.setFilter(filter);
    samples.add("GroupFilter digest", output -> output.writeLong(filter.computeDigest()));
    samples.add("GroupDefinition", new GroupDefinition(state, List.of(Samples.TOKEN))::writeTo);
  }
}
