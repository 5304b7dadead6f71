/** Serves the HTTP/JSON API, metrics and health checks on the event loops. */
@NullMarked
package io.raftgraph.server.http;

import org.jspecify.annotations.NullMarked;
