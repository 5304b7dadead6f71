/** A node's Cypher service: its sessions, and the scheduling and memory of their statements. */
@NullMarked
package io.raftgraph.server.cypher;

import org.jspecify.annotations.NullMarked;
