package io.raftgraph.bench.cluster;

import io.raftgraph.client.ClientBuilder;
import io.raftgraph.client.ClientThreads;
import io.raftgraph.client.RaftGraphClient;
import java.util.ArrayList;
import java.util.List;

/** Clients with separate connections on shared threads. */
public final class ClientGroup implements AutoCloseable {
  private final ClientThreads threads;
  private final List<RaftGraphClient> clients = new ArrayList<>();

  public ClientGroup(ClientBuilder builder, int clientCount, int threadCount) {
    this(builder, clientCount, new ClientThreads(threadCount));
  }

  /** Takes over {@code threads}. */
  public ClientGroup(ClientBuilder builder, int clientCount, ClientThreads threads) {
    this.threads = threads;
    try {
      for (int i = 0; i < clientCount; i++) {
        clients.add(builder.setThreads(threads).connect());
      }
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
  }

  public List<RaftGraphClient> getClients() {
    return clients;
  }

  @Override
  public void close() {
    clients.forEach(RaftGraphClient::close);
    threads.close();
  }
}
