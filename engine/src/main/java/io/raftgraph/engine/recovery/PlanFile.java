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
 * The plans that this node has prepared, including the one that it runs.
 *
 * <pre>file = version:u8 RecoveryPlan*</pre>
 */
final class PlanFile {
  private static final Logger LOG = LoggerFactory.getLogger(PlanFile.class);
  private static final String PATH = "recovery-plans";
  private static final int FORMAT_VERSION = 1;

  private PlanFile() {}

  /**
   * Blocks. Without the file, the node only joins no plan and rebuilds nothing, so damage is
   * ignored.
   */
  static List<RecoveryPlan> readPlans(FileSystem fileSystem) {
    List<RecoveryPlan> plans = new ArrayList<>();
    try {
      byte[] content = SmallFiles.read(fileSystem, PATH);
      if (content != null) {
        WireReader input = new WireReader(content);
        if (input.readByte() != FORMAT_VERSION) {
          throw new IllegalStateException("the file " + PATH + " needs a later release");
        }
        while (input.hasRemaining()) {
          plans.add(input.readMessage(RecoveryPlan.parser()));
        }
      }
    } catch (CorruptFileException e) {
      LOG.warn("Ignoring the damaged file {}: {}", PATH, e.getMessage());
    }
    return plans;
  }

  /** Durably replaces the file. Blocks. */
  static void writePlans(FileSystem fileSystem, List<RecoveryPlan> plans) {
    WireWriter output = new WireWriter().writeByte(FORMAT_VERSION);
    plans.forEach(output::writeMessage);
    SmallFiles.write(fileSystem, PATH, output.toByteArray());
  }
}
