package io.raftgraph.cli.cypher;

import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.raftgraph.cli.common.ClientCredentials;
import io.raftgraph.cli.common.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Sends statements to one of several nodes. It repeats one only if nothing of it was applied. */
final class CypherClient implements AutoCloseable {
  static final ObjectMapper MAPPER = createMapper();

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** Covers the commit, and the default of {@code cypher.max_timeout}. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMinutes(11);

  private final List<String> addresses;
  private final ClientCredentials credentials;
  private final Duration retryTimeout;
  private final HttpClient client;
  private int addressIndex;

  CypherClient(List<String> addresses, ClientCredentials credentials, Duration retryTimeout)
      throws IOException {
    this.addresses = addresses;
    this.credentials = credentials;
    this.retryTimeout = retryTimeout;
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    if (credentials.caCertificate() != null) {
      builder.sslContext(createTlsContext(credentials.caCertificate()));
    }
    client = builder.build();
  }

  /** Returns the response, which has the field {@code error} after a failure. */
  JsonNode runStatement(ObjectNode request) throws InterruptedException {
    long deadlineNs = System.nanoTime() + retryTimeout.toNanos();
    while (true) {
      String address = addresses.get(addressIndex);
      try {
        JsonNode response = sendRequest(address, request);
        boolean isTransient =
            response.at("/error/status_code").asText().startsWith("Neo.TransientError.");
        if (!isTransient || System.nanoTime() - deadlineNs > 0) {
          return response;
        }
      } catch (ConnectException | HttpConnectTimeoutException e) {
        if (System.nanoTime() - deadlineNs > 0) {
          throw new CommandException("cannot connect to the HTTP address " + address);
        }
      } catch (IOException e) {
        addressIndex = (addressIndex + 1) % addresses.size();
        throw new CommandException(
            "no response from %s (%s); if the statement writes, it may have been applied"
                .formatted(address, e));
      }
      addressIndex = (addressIndex + 1) % addresses.size();
      Thread.sleep(RETRY_DELAY);
    }
  }

  private JsonNode sendRequest(String address, ObjectNode body)
      throws IOException, InterruptedException {
    String scheme = credentials.caCertificate() == null ? "http://" : "https://";
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(scheme + address + "/v1/cypher"))
            .timeout(RESPONSE_TIMEOUT.plusMillis(body.path("timeout_ms").asLong()))
            .POST(HttpRequest.BodyPublishers.ofByteArray(MAPPER.writeValueAsBytes(body)));
    if (credentials.token() != null) {
      request.header("authorization", "Bearer " + credentials.token());
    }
    return MAPPER.readTree(
        client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray()).body());
  }

  private static SSLContext createTlsContext(Path caCertificate) throws IOException {
    try (InputStream input = Files.newInputStream(caCertificate)) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trusted.setCertificateEntry("authority-" + trusted.size(), certificate);
      }
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new CommandException("cannot read the CA certificate: " + e.getMessage());
    }
  }

  /** The node has already bounded the response. */
  private static ObjectMapper createMapper() {
    ObjectMapper mapper = new ObjectMapper();
    mapper
        .getFactory()
        .setStreamReadConstraints(
            StreamReadConstraints.builder()
                .maxStringLength(Integer.MAX_VALUE)
                .maxNameLength(Integer.MAX_VALUE)
                .build());
    return mapper;
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
