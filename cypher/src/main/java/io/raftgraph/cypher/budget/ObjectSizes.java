package io.raftgraph.cypher.budget;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Measures the heap that an immutable object graph retains, such as a compiled statement. */
public final class ObjectSizes {
  private static final int HEADER_BYTES = 16;
  private static final int FIELD_BYTES = 4;

  /** An entry of a hash table or a tree. */
  private static final int ENTRY_BYTES = 48;

  private record Layout(long bytes, List<Field> references) {}

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          return createLayout(type);
        }
      };

  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final ArrayDeque<Object> pending = new ArrayDeque<>();

  private ObjectSizes() {}

  /** Of the JDK's own objects, it follows only arrays, collections and maps. */
  public static long measureBytes(Object root) {
    ObjectSizes sizes = new ObjectSizes();
    sizes.addObjects(List.of(root));
    long bytes = 0;
    while (!sizes.pending.isEmpty()) {
      bytes += sizes.visitObject(sizes.pending.pop());
    }
    return bytes;
  }

  private long visitObject(Object object) {
    Layout layout = LAYOUTS.get(object.getClass());
    for (Field field : layout.references()) {
      try {
        addObjects(Collections.singleton(field.get(object)));
      } catch (IllegalAccessException e) {
        throw new LinkageError("cannot read " + field, e);
      }
    }
    return layout.bytes()
        + switch (object) {
          case String text -> HEADER_BYTES + 2L * text.length();
          case Object[] array -> FIELD_BYTES * addObjects(Arrays.asList(array));
          case List<?> list -> HEADER_BYTES + 2 * FIELD_BYTES * addObjects(list);
          case Collection<?> collection -> ENTRY_BYTES * (1 + addObjects(collection));
          case Map<?, ?> map ->
              ENTRY_BYTES / 2 * (2 + addObjects(map.keySet()) + addObjects(map.values()));
          default -> object.getClass().isArray() ? (long) Long.BYTES * Array.getLength(object) : 0;
        };
  }

  /** Returns the number of {@code objects}. */
  private long addObjects(Collection<?> objects) {
    for (Object object : objects) {
      if (object != null && !(object instanceof Enum<?>) && visited.add(object)) {
        pending.push(object);
      }
    }
    return objects.size();
  }

  private static Layout createLayout(Class<?> type) {
    long bytes = HEADER_BYTES;
    List<Field> references = new ArrayList<>();
    for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
      for (Field field : owner.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          bytes += field.getType().isPrimitive() ? Long.BYTES : FIELD_BYTES;
          if (!field.getType().isPrimitive() && !owner.getModule().isNamed()) {
            field.setAccessible(true);
            references.add(field);
          }
        }
      }
    }
    return new Layout(bytes, references);
  }
}
