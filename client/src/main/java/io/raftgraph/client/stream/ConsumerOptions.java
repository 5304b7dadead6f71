package io.raftgraph.client.stream;

import io.raftgraph.protocol.v1.SubscribeRequest;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What {@link ConsumerBuilder} collected.
 *
 * @param template the fields that all of the consumer's requests share
 * @param shards null for all shards
 */
record ConsumerOptions(
    SubscribeRequest template,
    @Nullable Set<Integer> shards,
    @Nullable StartPosition start,
    Map<Integer, String> tokens,
    ChangeHandler handler,
    @Nullable ResetHandler resetHandler) {

  boolean isFiltered() {
    return template.getOperationsCount() > 0 || template.getLabelsCount() > 0;
  }

  boolean isFollowing() {
    return !template.hasFollow() || template.getFollow();
  }

  boolean hasGroup() {
    return !template.getGroup().isEmpty();
  }
}
