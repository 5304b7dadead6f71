package example;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.VertexId;
import java.util.Map;

/** Writes one vertex to the cluster at the given address, and prints it. */
public final class WriteAndRead {
  private WriteAndRead() {}

  public static void main(String[] arguments) {
    try (RaftGraphClient client = RaftGraphClient.connect(arguments[0])) {
      VertexId account = Elements.createVertexId("account", "a1");
      client.write(Mutations.putVertex(account, Map.of("risk", 3L)));
      System.out.println(Elements.toMap(client.get(account).getPropertiesList()));
    }
  }
}
