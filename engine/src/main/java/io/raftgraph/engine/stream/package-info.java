/**
 * What the parts of change streams share: settings, call types, errors and filters. The subpackages
 * depend on each other in this order: {@code subscription}, {@code group}, {@code fetch}, {@code
 * position}, {@code snapshot}.
 */
@NullMarked
package io.raftgraph.engine.stream;

import org.jspecify.annotations.NullMarked;
