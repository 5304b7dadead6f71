/** The object stores that can hold an archive: a directory, or a prefix of an S3 bucket. */
@NullMarked
package io.raftgraph.bulk.archive.store;

import org.jspecify.annotations.NullMarked;
