/**
 * Stores the schema, changes it online, and checks queries against it. docs/internals/schema.md
 * describes the protocol.
 */
@NullMarked
package io.raftgraph.engine.schema;

import org.jspecify.annotations.NullMarked;
