package io.raftgraph.cli.bulk;

import io.raftgraph.bulk.archive.ArchiveFormat;
import io.raftgraph.bulk.archive.store.DirectoryStore;
import io.raftgraph.bulk.archive.store.ObjectStore;
import io.raftgraph.bulk.archive.store.S3Store;
import io.raftgraph.cli.common.CommandException;
import io.raftgraph.storage.file.LocalFileSystem;
import io.raftgraph.storage.file.PrivateFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that locate a backup or an archive. */
final class StoreOptions {
  /** Not declared as required, because picocli would then also demand it before a subcommand. */
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "A directory, or s3://BUCKET/PREFIX. Required.")
  @Nullable String location;

  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      defaultValue = "${env:AWS_ENDPOINT_URL}",
      description = "An S3 server other than AWS. Default: $AWS_ENDPOINT_URL.")
  @Nullable URI endpoint;

  @Option(
      names = "--s3-region",
      paramLabel = "NAME",
      defaultValue = "${env:AWS_REGION}",
      description = "The bucket's region. Default: $AWS_REGION, or us-east-1 with --s3-endpoint.")
  @Nullable String region;

  @Spec(Spec.Target.MIXEE)
  CommandSpec command = CommandSpec.create();

  String getLocation() {
    if (location == null || location.isEmpty()) {
      throw new ParameterException(command.commandLine(), "Missing required option: '--dir=DIR'");
    }
    if (location.contains("://") && !location.startsWith(S3Store.SCHEME)) {
      throw new ParameterException(
          command.commandLine(), "--dir must be a path, or start with s3://");
    }
    return location;
  }

  boolean isBucket() {
    return getLocation().startsWith(S3Store.SCHEME);
  }

  Path getPath() {
    return Path.of(getLocation());
  }

  /** Returns whether the location has an archive, as opposed to a full backup. */
  boolean isArchive() {
    return isBucket()
        || Files.exists(getPath().resolve(ArchiveFormat.MANIFESTS))
        || Files.exists(getPath().resolve(ArchiveFormat.CHAINS));
  }

  /** Creates a missing directory, for access by its owner only. */
  ObjectStore createStore() throws IOException {
    if (!isBucket()) {
      PrivateFiles.createDurableDirectories(getPath());
    }
    return openStore();
  }

  ObjectStore openStore() {
    if (!isBucket()) {
      if (!Files.isDirectory(getPath())) {
        throw new CommandException("no such directory: " + getPath());
      }
      return new DirectoryStore(new LocalFileSystem(getPath()), getLocation());
    }
    if (endpoint == null && region == null) {
      throw new ParameterException(
          command.commandLine(), "an s3:// --dir needs --s3-region or --s3-endpoint");
    }
    if (endpoint != null
        && (endpoint.getHost() == null
            || !String.valueOf(endpoint.getScheme()).matches("https?"))) {
      throw new ParameterException(
          command.commandLine(), "--s3-endpoint must be an http:// or https:// URL");
    }
    return new S3Store(getLocation(), endpoint, Objects.requireNonNullElse(region, "us-east-1"));
  }
}
