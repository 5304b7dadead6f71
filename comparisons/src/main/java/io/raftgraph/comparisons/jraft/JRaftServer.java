package io.raftgraph.comparisons.jraft;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.RaftRpcServerFactory;
import com.alipay.sofa.jraft.rpc.RpcServer;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.raftgraph.comparisons.harness.CallbackObserver;
import io.raftgraph.comparisons.harness.ComparisonOptions;
import io.raftgraph.protocol.BytesMarshaller;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.rocksdb.RocksDBException;

/**
 * One node of a replicated key-value store: SOFAJRaft groups with their default transport and their
 * default synchronous RocksDB log. Node n leads the groups whose number is n modulo 3.
 */
public final class JRaftServer {
  static final int CLIENT_PORT_OFFSET = 10;

  /** Is created in the data directory once the node leads its groups. */
  static final String READY_FILE = "ready";

  /** A request is a batch id, a group and the writes. A response is the id and a success flag. */
  static final MethodDescriptor<byte[], byte[]> WRITE_METHOD =
      MethodDescriptor.newBuilder(BytesMarshaller.INSTANCE, BytesMarshaller.INSTANCE)
          .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
          .setFullMethodName("Store/Write")
          .build();

  private final List<Node> groups = new ArrayList<>();
  private final List<PeerId> peers;
  private final PeerId self;

  private JRaftServer(int nodeIndex, int basePort) {
    peers =
        IntStream.range(0, ComparisonOptions.NODE_COUNT)
            .mapToObj(node -> new PeerId("127.0.0.1", basePort + node))
            .toList();
    self = peers.get(nodeIndex);
  }

  /** The arguments are the node index, the group count, the base port and the data directory. */
  public static void main(String[] arguments)
      throws IOException, InterruptedException, RocksDBException {
    JRaftServer node =
        new JRaftServer(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[2]));
    Path directory = Path.of(arguments[3]);
    node.startGroups(Integer.parseInt(arguments[1]), directory);
    Server server = node.startClientServer();
    while (!server.awaitTermination(500, TimeUnit.MILLISECONDS)) {
      if (node.balanceLeaders() && Files.notExists(directory.resolve(READY_FILE))) {
        Files.createFile(directory.resolve(READY_FILE));
      }
    }
  }

  private void startGroups(int groupCount, Path directory) throws IOException, RocksDBException {
    RpcServer rpcServer = RaftRpcServerFactory.createAndStartRaftRpcServer(self.getEndpoint());
    for (int group = 0; group < groupCount; group++) {
      Path groupDirectory = Files.createDirectories(directory.resolve("group-" + group));
      NodeOptions options = new NodeOptions();
      options.setInitialConf(new Configuration(peers));
      options.setFsm(new RocksStateMachine(groupDirectory.resolve("state")));
      options.setLogUri(groupDirectory.resolve("log").toString());
      options.setRaftMetaUri(groupDirectory.resolve("meta").toString());
      // Overload must not cost a leadership. Snapshots stay off, which saves their work.
      options.setElectionTimeoutMs(3000);
      options.getRaftOptions().setSync(true);
      options.getRaftOptions().setApplyBatch(256);
      groups.add(
          new RaftGroupService("group" + group, self, options, rpcServer, true).start(false));
    }
  }

  /**
   * Transfers leaderships to their preferred nodes. Returns whether this node leads all of its own.
   */
  private boolean balanceLeaders() {
    boolean leadsOwnGroups = true;
    for (int group = 0; group < groups.size(); group++) {
      PeerId preferred = peers.get(group % peers.size());
      if (preferred.equals(self)) {
        leadsOwnGroups &= groups.get(group).isLeader();
      } else if (groups.get(group).isLeader()) {
        groups.get(group).transferLeadershipTo(preferred);
      }
    }
    return leadsOwnGroups;
  }

  private Server startClientServer() throws IOException {
    ServerCalls.BidiStreamingMethod<byte[], byte[]> handler =
        responses -> new CallbackObserver<>(batch -> proposeBatch(batch, responses), _ -> {});
    return NettyServerBuilder.forAddress(
            new InetSocketAddress(
                InetAddress.getLoopbackAddress(), self.getPort() + CLIENT_PORT_OFFSET))
        .directExecutor()
        .addService(
            ServerServiceDefinition.builder("Store")
                .addMethod(WRITE_METHOD, ServerCalls.asyncBidiStreamingCall(handler))
                .build())
        .build()
        .start();
  }

  private void proposeBatch(byte[] batch, StreamObserver<byte[]> responses) {
    WireReader reader = new WireReader(batch);
    int batchId = reader.readInt();
    Node group = groups.get(reader.readInt());
    group.apply(
        new Task(
            ByteBuffer.wrap(reader.readRaw(reader.remaining())),
            status -> {
              synchronized (responses) {
                responses.onNext(
                    new WireWriter(8).writeInt(batchId).writeBoolean(status.isOk()).toByteArray());
              }
            }));
  }
}
