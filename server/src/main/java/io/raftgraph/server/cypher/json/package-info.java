/** The JSON of {@code POST /v1/cypher}, as docs/reference/cypher.md defines it. */
@NullMarked
package io.raftgraph.server.cypher.json;

import org.jspecify.annotations.NullMarked;
