package io.raftgraph.bulk.archive.store;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Objects under keys whose parts are separated by {@code /}. An object is complete once it is
 * visible, and durable once the call that creates it has returned. Thread-safe; a failure is an
 * {@link UncheckedIOException}.
 */
public interface ObjectStore extends AutoCloseable {
  /** An object that is being written. Closing it without a commit discards it. */
  interface Upload extends AutoCloseable {
    void writeBytes(byte[] content);

    /** Makes the object visible. It replaces any object with its key. */
    void commit();

    @Override
    void close();
  }

  /** Returns null if the object does not exist. */
  byte @Nullable [] readObject(String key);

  /** Like {@link #readObject}, for a range. Returns fewer bytes if the object ends first. */
  byte @Nullable [] readRange(String key, long offset, int length);

  /** Atomically creates an object, or makes the existing one durable and returns false. */
  boolean createObject(String key, byte[] content);

  /** Atomically creates or replaces a small object. */
  void replaceObject(String key, byte[] content);

  Upload beginUpload(String key);

  /** Returns the sorted names directly below {@code directory}, which is "" for the root. */
  List<String> listNames(String directory);

  /** Deletes the object {@code key}, or all objects below it. */
  void deleteObjects(String key);

  /** Must precede the first write. */
  void prepareWrites();

  /**
   * Discards the uploads of own keys that were unfinished at {@link #prepareWrites}, unless that
   * has done so. Call it only once no other writer can be using them.
   */
  default void discardEarlierUploads(Predicate<String> isOwnKey) {}

  /** Returns the store's path or URL, for messages. */
  String getLocation();

  @Override
  void close();
}
