package io.raftgraph.engine.runtime;

import java.util.Collection;
import java.util.Map;

/** The validated settings of a node. Immutable. {@link #get} parses, so read a value once. */
public final class Settings {
  private final Map<String, String> textByKey;

  /**
   * Validates {@code textByKey} against {@code definitions}.
   *
   * @throws IllegalArgumentException if a key is unknown or a value is invalid
   */
  public Settings(Map<String, String> textByKey, Collection<Setting<?>> definitions) {
    this.textByKey = Map.copyOf(textByKey);
    textByKey.forEach(
        (key, text) -> {
          Setting<?> setting =
              definitions.stream()
                  .filter(candidate -> candidate.key().equals(key))
                  .findFirst()
                  .orElseThrow(() -> new IllegalArgumentException("unknown setting '" + key + "'"));
          try {
            var _ = setting.parser().apply(text);
          } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                "setting '" + key + "' has the invalid value '" + text + "': " + e.getMessage(), e);
          }
        });
  }

  public <T> T get(Setting<T> setting) {
    return setting.parser().apply(textByKey.getOrDefault(setting.key(), setting.defaultText()));
  }
}
