package io.raftgraph.cli.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.cli.common.CommandException;
import io.raftgraph.server.config.TlsHostNames;
import io.raftgraph.server.security.AccessTokens;
import io.raftgraph.storage.file.PrivateFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.bouncycastle.util.IPAddress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code raftgraph admin certificates}. */
@Command(
    name = "certificates",
    description =
        "Issue node certificates. The first run also creates the authority and the root token.",
    footer = {
      "",
      "Example:",
      "  raftgraph admin certificates --dir secrets --host db1.example.com,10.0.0.1 --host db2.example.com"
    })
public final class CertificatesCommand implements Callable<Integer> {
  private static final String ROOT_TOKEN_FILE = "root.token";

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory of the authority and of the new files.")
  Path directory = Path.of("");

  @Option(
      names = "--host",
      required = true,
      paramLabel = "HOST[,HOST...]",
      description = "The advertised names and IP addresses of one node. Repeat for each node.")
  List<String> nodes = new ArrayList<>();

  @Option(
      names = "--validity",
      paramLabel = "DURATION",
      description = "The lifetime of the node certificates. Default: 730d.")
  Duration validity = Duration.ofDays(730);

  @Option(names = "--renew", description = "Replace node certificates that exist.")
  boolean renew;

  @Spec CommandSpec command = CommandSpec.create();

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    CertificateAuthority authority = new CertificateAuthority(directory);
    List<List<String>> hostsByNode =
        nodes.stream().distinct().map(node -> parseHosts(node, authority)).toList();
    if (hostsByNode.stream().map(List::getFirst).distinct().count() < hostsByNode.size()) {
      throw new ParameterException(
          command.commandLine(),
          "each --host must start with a different host, which names its files");
    }
    if (validity.isZero()) {
      throw new ParameterException(command.commandLine(), "--validity must be above zero");
    }
    PrivateFiles.createDurableDirectories(directory);
    Path authorityFile = authority.getCertificateFile(CertificateAuthority.AUTHORITY_NAME);
    PrintWriter output = command.commandLine().getOut();
    if (!Files.exists(authorityFile, LinkOption.NOFOLLOW_LINKS)
        && !Files.exists(
            authority.getKeyFile(CertificateAuthority.AUTHORITY_NAME), LinkOption.NOFOLLOW_LINKS)) {
      if (Files.exists(directory.resolve(ROOT_TOKEN_FILE))) {
        throw new CommandException(
            directory
                + " has a root.token, but not ca.pem and ca.key; restore those, or create a new authority in an empty directory");
      }
      PrivateFiles.replaceFile(
          directory.resolve(ROOT_TOKEN_FILE),
          (AccessTokens.generateToken() + "\n").getBytes(UTF_8));
      authority.createAuthority();
      output.printf("Created the authority. Keep ca.key and %s off the nodes.%n", ROOT_TOKEN_FILE);
    }
    for (List<String> hosts : hostsByNode) {
      authority.issueCertificate(hosts, validity);
      output.printf(
          "%n# %s: copy these three files from %s to the directory of raftgraph.yaml.%nsecurity:%n  certificate: %s%n  private_key: %s%n  ca_certificate: %s%n",
          hosts.getFirst(),
          directory,
          authority.getCertificateFile(hosts.getFirst()).getFileName(),
          authority.getKeyFile(hosts.getFirst()).getFileName(),
          authorityFile.getFileName());
      if (Files.exists(directory.resolve(ROOT_TOKEN_FILE))) {
        output.printf(
            "  root_token_hash: %s%n",
            AccessTokens.hashToken(Files.readString(directory.resolve(ROOT_TOKEN_FILE)).strip()));
      }
    }
    return 0;
  }

  private List<String> parseHosts(String text, CertificateAuthority authority) {
    List<String> hosts = List.of(text.split(",", -1));
    // The first host becomes a file name.
    if (!hosts.stream().allMatch(host -> host.matches("[\\w:][\\w.:-]{0,239}"))
        || hosts.stream().anyMatch(host -> host.contains(":") && !IPAddress.isValid(host))
        || hosts.getFirst().equalsIgnoreCase(CertificateAuthority.AUTHORITY_NAME)) {
      throw new ParameterException(
          command.commandLine(),
          "--host must list DNS names other than 'ca', or IP addresses, without ports, but is '"
              + text
              + "'");
    }
    if (!hosts.stream().allMatch(TlsHostNames::isVerifiable)) {
      throw new ParameterException(
          command.commandLine(), "--host is '" + text + "', but " + TlsHostNames.RULE);
    }
    if (!renew && Files.exists(authority.getCertificateFile(hosts.getFirst()))) {
      throw new CommandException(
          authority.getCertificateFile(hosts.getFirst()) + " exists; pass --renew to replace it");
    }
    return hosts;
  }
}
