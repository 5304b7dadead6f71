package io.raftgraph.engine.stream.group;

import io.raftgraph.protocol.v1.ShardAssignment;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.HistoryEpochs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The members of a consumer group and the owner of each shard. A shard moves only after its owner
 * has released it or left, and as few shards move as an even assignment allows.
 */
final class GroupState {
  private static final int FORMAT_VERSION = 3;
  private static final String NO_OWNER = "";

  private final SubscribeRequest start;
  private final TreeSet<String> members = new TreeSet<>();
  private final String[] owners;

  /** The generation in which each shard got its owner. */
  private final long[] epochs;

  /** The first generation that no longer assigns the shard to its owner; otherwise 0. */
  private final long[] revokedGenerations;

  /** Below every epoch of this group, and at least every epoch of a deleted group of its name. */
  private long createdGeneration;

  /** The epoch of the last recovery plan before the group's creation, or 0. */
  private int createdPlanEpoch;

  private long generation;

  /** Null until a join or a subscription states one. No token has advanced until then. */
  private @Nullable GroupFilter filter;

  GroupState(int shardCount, SubscribeRequest start, long generation) {
    this.start = start;
    this.createdGeneration = generation;
    this.generation = generation;
    this.owners = new String[shardCount];
    this.epochs = new long[shardCount];
    this.revokedGenerations = new long[shardCount];
    Arrays.fill(owners, NO_OWNER);
  }

  int getCreatedPlanEpoch() {
    return createdPlanEpoch;
  }

  GroupState setCreatedPlanEpoch(int planEpoch) {
    createdPlanEpoch = planEpoch;
    return this;
  }

  /** Returns the start position of a shard that has no token. */
  SubscribeRequest getStart() {
    return start;
  }

  /** Returns a number that rises with every modification of the members or owners. */
  long getGeneration() {
    return generation;
  }

  @Nullable GroupFilter getFilter() {
    return filter;
  }

  void setFilter(GroupFilter filter) {
    this.filter = filter;
  }

  long getCreatedGeneration() {
    return createdGeneration;
  }

  /**
   * Raises the generation and the owners' epochs into {@code historyEpoch} of the metadata group,
   * like terms. The shards may hold any epoch of a history that a rebuild has replaced.
   */
  GroupState advanceToEpoch(int historyEpoch) {
    long firstGeneration = HistoryEpochs.getFirstTerm(historyEpoch);
    if (generation < firstGeneration) {
      generation = firstGeneration;
      Arrays.fill(epochs, firstGeneration);
    }
    return this;
  }

  Set<String> getMembers() {
    return Collections.unmodifiableSet(members);
  }

  /** Returns the owner of {@code shard}, or an empty string. */
  String getOwner(int shard) {
    return owners[shard];
  }

  long getEpoch(int shard) {
    return epochs[shard];
  }

  boolean isRebalancing() {
    return Arrays.stream(revokedGenerations).anyMatch(revoked -> revoked != 0);
  }

  List<ShardAssignment> getAssignments(String member) {
    List<ShardAssignment> assignments = new ArrayList<>();
    for (int shard = 0; shard < owners.length; shard++) {
      if (revokedGenerations[shard] == 0 && owners[shard].equals(member)) {
        assignments.add(
            ShardAssignment.newBuilder().setShard(shard).setEpoch(epochs[shard]).build());
      }
    }
    return assignments;
  }

  /**
   * Returns whether {@code member} was removed and may still be handling its former shards. One
   * whose handler is blocked never applies a later generation, and so gets no shard again.
   */
  boolean mustReleaseFormerShards(String member, long appliedGeneration) {
    return !members.contains(member) && appliedGeneration > 0 && appliedGeneration < generation;
  }

  /** Adds {@code member}, and reassigns its shards revoked up to {@code appliedGeneration}. */
  void addMember(String member, long appliedGeneration) {
    boolean isNew = members.add(member);
    boolean hasReleased =
        releaseShards(
            member,
            shard ->
                revokedGenerations[shard] != 0 && revokedGenerations[shard] <= appliedGeneration);
    if (isNew || hasReleased) {
      rebalance();
    }
  }

  void removeMember(String member) {
    removeMembers(Set.of(member));
  }

  void removeMembers(Set<String> removedMembers) {
    if (members.removeAll(removedMembers)) {
      removedMembers.forEach(member -> releaseShards(member, _ -> true));
      rebalance();
    }
  }

  /** Starts a generation in which members own equal numbers of shards, once revocations end. */
  void rebalance() {
    generation++;
    Map<String, List<Integer>> shardsByOwner = new TreeMap<>();
    members.forEach(member -> shardsByOwner.put(member, new ArrayList<>()));
    ArrayDeque<Integer> freeShards = new ArrayDeque<>();
    for (int shard = 0; shard < owners.length; shard++) {
      List<Integer> ownedShards = shardsByOwner.get(owners[shard]);
      if (ownedShards == null) {
        freeShards.add(shard);
      } else if (revokedGenerations[shard] == 0) {
        ownedShards.add(shard);
      }
    }
    // The members that own the most keep the remainder of the division.
    List<Map.Entry<String, List<Integer>>> ranking = new ArrayList<>(shardsByOwner.entrySet());
    ranking.sort(Comparator.comparingInt(entry -> -entry.getValue().size()));
    for (int rank = 0; rank < ranking.size(); rank++) {
      int targetCount =
          owners.length / ranking.size() + (rank < owners.length % ranking.size() ? 1 : 0);
      List<Integer> ownedShards = ranking.get(rank).getValue();
      while (ownedShards.size() > targetCount) {
        revokedGenerations[ownedShards.removeLast()] = generation;
      }
      while (ownedShards.size() < targetCount && !freeShards.isEmpty()) {
        int shard = freeShards.remove();
        ownedShards.add(shard);
        owners[shard] = ranking.get(rank).getKey();
        epochs[shard] = generation;
      }
    }
  }

  private boolean releaseShards(String member, IntPredicate filter) {
    boolean hasReleased = false;
    for (int shard = 0; shard < owners.length; shard++) {
      if (filter.test(shard) && owners[shard].equals(member)) {
        owners[shard] = NO_OWNER;
        revokedGenerations[shard] = 0;
        hasReleased = true;
      }
    }
    return hasReleased;
  }

  byte[] encode() {
    WireWriter output = new WireWriter().writeByte(FORMAT_VERSION);
    output.writeVarint(owners.length).writeMessage(start).writeVarint(generation);
    List<String> sortedMembers = List.copyOf(members);
    output.writeVarint(sortedMembers.size());
    sortedMembers.forEach(output::writeString);
    for (int shard = 0; shard < owners.length; shard++) {
      // NO_OWNER sorts first, so its search result is -1.
      output.writeVarint(Collections.binarySearch(sortedMembers, owners[shard]) + 1L);
      output.writeVarint(epochs[shard]).writeVarint(revokedGenerations[shard]);
    }
    output.writeVarint(createdGeneration).writeBoolean(filter != null);
    if (filter != null) {
      filter.writeTo(output);
    }
    return output.writeVarint(createdPlanEpoch).toByteArray();
  }

  static GroupState decode(byte[] encoded) {
    WireReader input = new WireReader(encoded);
    int version = input.readByte();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new MalformedDataException("unsupported group format version " + version);
    }
    GroupState state =
        new GroupState(
            input.readVarint32(), input.readMessage(SubscribeRequest.parser()), input.readVarint());
    List<String> ownersByNumber = new ArrayList<>(List.of(NO_OWNER));
    for (int count = input.readVarint32(); count > 0; count--) {
      state.members.add(input.readString());
    }
    ownersByNumber.addAll(state.members);
    for (int shard = 0; shard < state.owners.length; shard++) {
      state.owners[shard] = ownersByNumber.get(input.readVarint32());
      state.epochs[shard] = input.readVarint();
      state.revokedGenerations[shard] = input.readVarint();
    }
    state.createdGeneration = version == 1 ? 0 : input.readVarint();
    if (version < 3) {
      // The members' filter is unknown, and only an unfiltered member is certain to skip nothing.
      state.filter = GroupFilter.ALL;
    } else if (input.readBoolean()) {
      state.filter = GroupFilter.readFrom(input);
    }
    state.createdPlanEpoch = version < 3 ? 0 : input.readVarint32();
    return state;
  }
}
