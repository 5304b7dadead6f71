/** Reads an input file as rows of text, on several threads. */
@NullMarked
package io.raftgraph.bulk.input;

import org.jspecify.annotations.NullMarked;
