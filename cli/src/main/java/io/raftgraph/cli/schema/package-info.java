/** {@code raftgraph schema}, and the YAML form of a schema. */
@NullMarked
package io.raftgraph.cli.schema;

import org.jspecify.annotations.NullMarked;
