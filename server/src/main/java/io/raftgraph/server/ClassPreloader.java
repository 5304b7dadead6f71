package io.raftgraph.server;

import com.google.common.reflect.ClassPath;
import io.raftgraph.server.loop.ThreadScheduling;
import java.io.IOException;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Initializes the node's classes before the request path is compiled. Compiled code that meets an
 * uninitialized class is discarded, and a failover is the first use of many; see
 * journal/failover.md.
 */
public final class ClassPreloader {
  private static final Pattern NODE_CLASS_NAME =
      Pattern.compile("io\\.raftgraph\\.(engine|graph|protocol|raft|server|storage)\\.[\\w.$]+");

  private ClassPreloader() {}

  public static void startPreloading() {
    ThreadScheduling.createLowPriorityBuilder()
        .name("class-preloader")
        .start(ClassPreloader::initializeClasses);
  }

  private static void initializeClasses() {
    ClassLoader loader = ClassLoader.getSystemClassLoader();
    try {
      for (ClassPath.ClassInfo info : ClassPath.from(loader).getAllClasses()) {
        if (NODE_CLASS_NAME.matcher(info.getName()).matches()) {
          Class.forName(info.getName(), true, loader);
        }
      }
    } catch (IOException | ClassNotFoundException e) {
      LoggerFactory.getLogger(ClassPreloader.class)
          .warn("cannot preload classes, so the first failover will be slower", e);
    }
  }
}
