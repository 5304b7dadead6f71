/**
 * A transaction's bounded write buffer, and the graph as seen through it. One thread at a time uses
 * a transaction.
 */
@NullMarked
package io.raftgraph.cypher.transaction;

import org.jspecify.annotations.NullMarked;
