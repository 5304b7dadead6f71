/** Converts between protobuf messages and the JSON of the HTTP API and the command line. */
@NullMarked
package io.raftgraph.server.json;

import org.jspecify.annotations.NullMarked;
