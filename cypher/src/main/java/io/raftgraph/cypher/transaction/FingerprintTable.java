package io.raftgraph.cypher.transaction;

import java.util.OptionalInt;
import java.util.function.IntUnaryOperator;

/**
 * Maps 64-bit hashes to 32-bit fingerprints in 15 to 23 bytes per entry. A general map of longs
 * needs twice that, which a scan of a million vertices cannot spare.
 */
final class FingerprintTable {
  private static final int INITIAL_SLOT_COUNT = 16;
  private static final double MAX_LOAD = 0.8;

  /** The lowest bit of a hash is set, so 0 marks a free slot. */
  private long[] hashes = new long[INITIAL_SLOT_COUNT];

  private int[] fingerprints = new int[INITIAL_SLOT_COUNT];
  private int entryCount;

  long getSizeBytes() {
    return (long) hashes.length * (Long.BYTES + Integer.BYTES);
  }

  OptionalInt findFingerprint(long hash) {
    int slot = findSlot(hash | 1);
    return hashes[slot] == 0 ? OptionalInt.empty() : OptionalInt.of(fingerprints[slot]);
  }

  void putFingerprint(long hash, int fingerprint) {
    if (entryCount >= MAX_LOAD * hashes.length) {
      growArrays();
    }
    int slot = findSlot(hash | 1);
    entryCount += hashes[slot] == 0 ? 1 : 0;
    hashes[slot] = hash | 1;
    fingerprints[slot] = fingerprint;
  }

  void replaceFingerprints(IntUnaryOperator replacement) {
    for (int slot = 0; slot < hashes.length; slot++) {
      if (hashes[slot] != 0) {
        fingerprints[slot] = replacement.applyAsInt(fingerprints[slot]);
      }
    }
  }

  private int findSlot(long hash) {
    int slot = (int) Math.unsignedMultiplyHigh(hash, hashes.length);
    while (hashes[slot] != 0 && hashes[slot] != hash) {
      slot = slot + 1 == hashes.length ? 0 : slot + 1;
    }
    return slot;
  }

  private void growArrays() {
    long[] oldHashes = hashes;
    int[] oldFingerprints = fingerprints;
    hashes = new long[oldHashes.length + oldHashes.length / 2];
    fingerprints = new int[hashes.length];
    for (int index = 0; index < oldHashes.length; index++) {
      if (oldHashes[index] != 0) {
        int slot = findSlot(oldHashes[index]);
        hashes[slot] = oldHashes[index];
        fingerprints[slot] = oldFingerprints[index];
      }
    }
  }
}
