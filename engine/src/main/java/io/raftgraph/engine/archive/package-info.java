/**
 * A node's part in continuous backups: it serves its files to an archiver, and stages those of an
 * archive before it founds a restored cluster. See docs/internals/archive.md.
 */
@NullMarked
package io.raftgraph.engine.archive;

import org.jspecify.annotations.NullMarked;
