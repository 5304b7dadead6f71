/** {@code raftgraph cypher}: a client of {@code POST /v1/cypher}, with a shell. */
@NullMarked
package io.raftgraph.cli.cypher;

import org.jspecify.annotations.NullMarked;
