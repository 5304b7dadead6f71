package io.raftgraph.cli.admin;

import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.protocol.v1.RetentionPolicy;
import io.raftgraph.protocol.v1.StorageServiceGrpc;
import io.raftgraph.protocol.v1.UpdateRetentionRequest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** {@code raftgraph admin retention}. */
@Command(name = "retention", description = "Show or change the log retention of a running cluster.")
public final class RetentionCommand implements Runnable {
  @Option(
      names = "--time",
      paramLabel = "DURATION",
      description = "How long changes are kept, such as 48h.")
  @Nullable Duration time;

  @Option(
      names = "--size",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "The retained log per shard, such as 20GiB.")
  @Nullable Long sizeBytes;

  @Option(names = "--reset", description = "Return to the nodes' settings.")
  boolean reset;

  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  static final class SizeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      try {
        return Setting.parseSize(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  @Override
  public void run() {
    if ((time != null && time.toMillis() == 0) || (sizeBytes != null && sizeBytes == 0)) {
      throw output.createUsageError("--time must be at least 1ms and --size at least 1B");
    }
    RetentionPolicy.Builder change =
        RetentionPolicy.newBuilder()
            .setTimeMs(time == null ? 0 : time.toMillis())
            .setSizeBytes(sizeBytes == null ? 0 : sizeBytes);
    RetentionPolicy policy =
        connection.callMethod(
            StorageServiceGrpc.getUpdateRetentionMethod(),
            UpdateRetentionRequest.newBuilder().setPolicy(change).setReset(reset).build());
    output.printMessage(
        policy,
        () ->
            "Changes are kept for %s, up to %s per shard."
                .formatted(
                    Setting.formatDuration(policy.getTimeMs()),
                    policy.getSizeBytes() == 0
                        ? "a share of the disk"
                        : Setting.formatSize(policy.getSizeBytes())));
  }
}
