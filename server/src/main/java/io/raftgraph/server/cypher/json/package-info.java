/** The JSON of {@code POST /v1/cypher}, as docs/cypher.md defines it. */
@NullMarked
package io.raftgraph.server.cypher.json;

import org.jspecify.annotations.NullMarked;
