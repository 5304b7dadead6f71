package io.raftgraph.graph.state;

import io.raftgraph.graph.store.GraphView;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that an object retains, by the fields of this project and of Agrona. */
final class HeapFootprint {
  private static final int OBJECT_BYTES = 24;

  private record Reference(String path, Object target) {}

  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final ArrayDeque<Reference> queue = new ArrayDeque<>();
  private final Map<String, Long> bytesByPath = new TreeMap<>();

  private boolean isShared = true;

  private HeapFootprint() {}

  /**
   * Returns the bytes that each path of field names from {@code root} reaches first, apart from the
   * buffers of {@code shared}.
   */
  static Map<String, Long> measurePaths(Object root, Object shared) throws IllegalAccessException {
    HeapFootprint footprint = new HeapFootprint();
    footprint.visitAll(shared);
    footprint.visited.removeIf(object -> !(object instanceof byte[]));
    footprint.bytesByPath.clear();
    footprint.isShared = false;
    footprint.visitAll(root);
    return footprint.bytesByPath;
  }

  private void visitAll(Object root) throws IllegalAccessException {
    addReference("", root);
    while (!queue.isEmpty()) {
      Reference reference = queue.remove();
      visitObject(reference.path, reference.target);
    }
  }

  private void addReference(String path, @Nullable Object target) {
    // A shared cursor refers to the store that it has read last.
    if (target != null && !(isShared && target instanceof GraphView) && visited.add(target)) {
      queue.add(new Reference(path, target));
    }
  }

  private void visitObject(String path, Object target) throws IllegalAccessException {
    long byteCount = OBJECT_BYTES;
    if (target.getClass().isArray()) {
      byteCount += (long) Array.getLength(target) * (target instanceof byte[] ? 1 : Long.BYTES);
    }
    bytesByPath.merge(path, byteCount, Long::sum);
    Class<?> type = target.getClass();
    if (target instanceof Object[] elements) {
      for (Object element : elements) {
        addReference(path, element);
      }
    } else if (type.getName().matches("(io.raftgraph|org.agrona).*") && !type.isHidden()) {
      visitFields(path, target);
    } else if (target instanceof Collection<?> elements) {
      elements.forEach(element -> addReference(path, element));
    } else if (target instanceof Map<?, ?> map) {
      map.keySet().forEach(key -> addReference(path, key));
      map.values().forEach(value -> addReference(path, value));
    }
  }

  private void visitFields(String path, Object target) throws IllegalAccessException {
    for (Class<?> type = target.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())
            && !field.getType().isPrimitive()
            && field.trySetAccessible()) {
          addReference(path + "." + field.getName(), field.get(target));
        }
      }
    }
  }
}
