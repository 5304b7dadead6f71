package io.raftgraph.server.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.raftgraph.server.api.SendBudget;

/** Serves the GET requests of one path prefix with responses of unbounded length. */
public interface HttpStreamHandler {
  /**
   * Takes over {@code channel} on its loop, after the caller was authorized. The handler writes an
   * {@code HttpResponse} and its {@code HttpContent}s, and closes the channel at the end. It may
   * add handlers at the end of the pipeline.
   *
   * @throws RaftGraphException to answer with an error, if nothing was written yet
   */
  void openStream(Channel channel, QueryStringDecoder uri, SendBudget budget);
}
