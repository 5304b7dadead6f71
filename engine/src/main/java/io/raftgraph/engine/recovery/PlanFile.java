package io.raftgraph.engine.recovery;

import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.SmallFiles;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files in which a node keeps plans.
 *
 * <pre>file = version:u8 RecoveryPlan*</pre>
 */
enum PlanFile {
  /** The plans that this node has prepared, including the one that it runs. */
  PREPARED("recovery-plans"),
  /** The plans without this node for which it has not stopped serving. */
  IGNORED("ignored-plans");

  private static final Logger LOG = LoggerFactory.getLogger(PlanFile.class);

  private static final int FORMAT_VERSION = 1;

  private final String path;

  PlanFile(String path) {
    this.path = path;
  }

  /** Blocks. Damage is ignored, because a node without these files discards nothing. */
  List<RecoveryPlan> readPlans(FileSystem fileSystem) {
    List<RecoveryPlan> plans = new ArrayList<>();
    try {
      byte[] content = SmallFiles.read(fileSystem, path);
      if (content != null) {
        WireReader input = new WireReader(content);
        if (input.readByte() != FORMAT_VERSION) {
          throw new IllegalStateException("the file " + path + " needs a later release");
        }
        while (input.hasRemaining()) {
          plans.add(input.readMessage(RecoveryPlan.parser()));
        }
      }
    } catch (CorruptFileException e) {
      LOG.warn("Ignoring the damaged file {}: {}", path, e.getMessage());
    }
    return plans;
  }

  /** Durably replaces the file. Blocks. */
  void writePlans(FileSystem fileSystem, List<RecoveryPlan> plans) {
    WireWriter output = new WireWriter().writeByte(FORMAT_VERSION);
    plans.forEach(output::writeMessage);
    SmallFiles.write(fileSystem, path, output.toByteArray());
  }
}
