package io.raftgraph.graph.state;

/**
 * The combined effect of consecutive entries on one {@link MirrorLink}. A version of 0 stands for
 * none.
 */
final class LinkSummary {
  final int peerShard;
  long receivedVersion;
  long firstMirrorVersion;
  long lastMirrorVersion;
  long savedVersion;
  long peerIndex;

  /** Progress that precedes the first mirror, and therefore cannot trim it. */
  long earlierSavedVersion;

  LinkSummary(int peerShard) {
    this.peerShard = peerShard;
  }

  void addHalf(boolean isInEdge, long version) {
    if (isInEdge) {
      receivedVersion = version;
    } else {
      firstMirrorVersion = lastMirrorVersion == 0 ? version : firstMirrorVersion;
      lastMirrorVersion = version;
    }
  }

  void addProgress(long version, long index) {
    if (lastMirrorVersion == 0) {
      earlierSavedVersion = Math.max(earlierSavedVersion, version);
    }
    savedVersion = Math.max(savedVersion, Math.min(version, lastMirrorVersion));
    peerIndex = Math.max(peerIndex, index);
  }

  void applyTo(MirrorLinks links) {
    if (receivedVersion > 0) {
      links.getLink(peerShard).setReceivedVersion(receivedVersion);
    }
    links.recordProgress(peerShard, earlierSavedVersion, peerIndex);
    if (lastMirrorVersion > 0) {
      links.deferMirror(peerShard, firstMirrorVersion);
      links.deferMirror(peerShard, lastMirrorVersion);
      links.recordProgress(peerShard, savedVersion, peerIndex);
    }
  }
}
