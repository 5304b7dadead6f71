package io.raftgraph.engine.runtime;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;

/** Singletons by type. Filled before the loops start and read-only afterwards. */
public final class Services {
  private final Map<Class<?>, Object> servicesByType = new HashMap<>();

  public <T> void add(Class<T> type, T service) {
    servicesByType.put(type, service);
  }

  public <T> T get(Class<T> type) {
    return type.cast(requireNonNull(servicesByType.get(type), type.getName()));
  }
}
