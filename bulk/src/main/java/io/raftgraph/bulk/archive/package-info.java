/**
 * The format of a continuous backup, and what both its writer and its readers need. See
 * docs/internals/archive.md.
 */
@NullMarked
package io.raftgraph.bulk.archive;

import org.jspecify.annotations.NullMarked;
