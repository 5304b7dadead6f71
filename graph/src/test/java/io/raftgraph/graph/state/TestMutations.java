package io.raftgraph.graph.state;

import com.google.protobuf.TextFormat;
import io.raftgraph.graph.mutation.MutationValidator;
import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Mutation;

/** Builds mutations from protobuf text, in which {@code <name>} stands for an account's id. */
public final class TestMutations {
  private TestMutations() {}

  public static Mutation parseMutation(String text) {
    try {
      return TextFormat.parse(
          text.replaceAll("<(\\w+)>", "{label: 'account' key: '$1'}"), Mutation.class);
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException(e);
    }
  }

  public static MutationView validateMutation(Mutation mutation) {
    return new MutationValidator().validate(Slice.of(mutation.toByteArray()), 0);
  }
}
