package io.raftgraph.engine.stream;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * A call that reads or writes system values on a confirmed leader. It is answered once everything
 * that it saw or wrote has committed. A retry may run it again, so it must be idempotent.
 */
@FunctionalInterface
public interface LeaderCommand {
  /** Runs the command. A {@link RaftGraphException} is sent to the caller. */
  void execute(Replica replica, WireReader request, WireWriter reply);

  static void register(Replicas replicas, MessageType type, LeaderCommand command) {
    replicas.registerCallHandler(
        type,
        (replica, caller, input) -> {
          byte[] request = input.readRaw(input.remaining());
          Runnable execution = () -> executeAndAnswer(command, replica, caller, request);
          replica.awaitLeaderRead(
              Waiter.of(
                  () -> replica.awaitWritable(Waiter.of(execution, caller::redirect)),
                  caller::redirect));
        });
  }

  private static void executeAndAnswer(
      LeaderCommand command, Replica replica, Caller caller, byte[] request) {
    LeaderCalls.proposeLargeEntry(replica);
    Runnable answer;
    try {
      WireWriter reply = new WireWriter();
      command.execute(replica, new WireReader(request), reply);
      answer = () -> caller.reply().writeRaw(reply.array(), 0, reply.size());
    } catch (RaftGraphException e) {
      answer = () -> caller.fail(e.getDetail());
    }
    replica.awaitCommit(Waiter.of(answer, caller::redirectAmbiguous));
  }
}
