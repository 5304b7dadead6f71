/** A Kafka Connect source connector that copies the change streams to a topic. */
@NullMarked
package io.raftgraph.kafka;

import org.jspecify.annotations.NullMarked;
