/**
 * The {@code import} and {@code export} commands. An import first analyzes all its files, so that
 * it writes nothing if one is unreadable or ambiguous, and then reads them again to write.
 */
@NullMarked
package io.raftgraph.cli.bulk;

import org.jspecify.annotations.NullMarked;
