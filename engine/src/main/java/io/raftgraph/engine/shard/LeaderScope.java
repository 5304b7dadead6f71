package io.raftgraph.engine.shard;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Holds one object per graph shard that a loop leads, for one term of leadership. */
public final class LeaderScope<T> {
  private record Scoped<T>(long term, T value) {}

  private final Function<Replica, T> factory;
  private final Consumer<T> closer;
  private final Int2ObjectHashMap<Scoped<T>> scopedByShard = new Int2ObjectHashMap<>();

  public LeaderScope(Replicas replicas, Function<Replica, T> factory, Consumer<T> closer) {
    this.factory = factory;
    this.closer = closer;
    replicas.addListener(
        new ReplicaListener() {
          @Override
          public void onRoleChanged(Replica replica) {
            updateScope(replica);
          }
        });
  }

  /** Returns the object of {@code leader}, which must lead a graph shard. */
  public T get(Replica leader) {
    return requireNonNull(updateScope(leader), "the replica does not lead").value;
  }

  public List<T> getAll() {
    return scopedByShard.values().stream().map(Scoped::value).toList();
  }

  private @Nullable Scoped<T> updateScope(Replica replica) {
    Scoped<T> scoped = scopedByShard.get(replica.getShard());
    if (scoped != null && (!replica.isLeader() || scoped.term != replica.getTerm())) {
      scopedByShard.remove(replica.getShard());
      closer.accept(scoped.value);
      scoped = null;
    }
    if (scoped == null && replica.isLeader() && !replica.isMetadataGroup()) {
      scoped = new Scoped<>(replica.getTerm(), factory.apply(replica));
      scopedByShard.put(replica.getShard(), scoped);
    }
    return scoped;
  }
}
