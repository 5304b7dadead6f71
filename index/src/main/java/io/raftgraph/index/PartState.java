package io.raftgraph.index;

import org.jspecify.annotations.Nullable;

/** One published version of a part. {@code headPages} cover all vertices of that version. */
@SuppressWarnings("ArrayRecordComponent")
record PartState(long[] headPages, long version, long appliedIndex, @Nullable Object attachment) {}
