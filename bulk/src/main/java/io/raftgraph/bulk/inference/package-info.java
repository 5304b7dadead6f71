/** Chooses the type of each property column, from its values, the schema and stored data. */
@NullMarked
package io.raftgraph.bulk.inference;

import org.jspecify.annotations.NullMarked;
