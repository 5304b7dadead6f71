package io.raftgraph.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.raftgraph.server.config.HostPort;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BrowserGuardTest {
  @ParameterizedTest
  @CsvSource({
    "false, db1:7401, http://db1:7401, true",
    "true, db1:7401, https://db1:7401, true",
    "false, 10.0.0.1:7401, http://10.0.0.1:7401, true",
    "false, [::1]:7401, http://[::1]:7401, true",
    "false, balancer:7401, , true",
    "true, db1, http://db1, false",
    "false, db1:7401, http://db1:8080, false",
    "false, rebound.example:7401, http://rebound.example:7401, false",
    "false, , http://null, false"
  })
  void listenerBeyondLoopbackAcceptsOnlyItsOwnPage(
      boolean usesTls, String host, String origin, boolean isAccepted) {
    BrowserGuard guard =
        new BrowserGuard(new HostPort("0.0.0.0", 7401), new HostPort("db1", 7401), usesTls);
    HttpHeaders headers = new DefaultHttpHeaders();
    if (host != null) {
      headers.set("Host", host);
    }
    if (origin != null) {
      headers.set("Origin", origin);
    }

    assertThat(catchThrowable(() -> guard.checkHeaders(headers, false)) == null)
        .isEqualTo(isAccepted);
  }

  @ParameterizedTest
  @CsvSource({"false, db1, true", "false, rebound.example, false", "true, balancer, true"})
  void unauthenticatedReadWithoutTlsNeedsAKnownHost(
      boolean usesTls, String host, boolean isAccepted) {
    BrowserGuard guard =
        new BrowserGuard(new HostPort("0.0.0.0", 7401), new HostPort("db1", 7401), usesTls);
    HttpHeaders headers = new DefaultHttpHeaders().set("Host", host + ":7401");

    assertThat(catchThrowable(() -> guard.checkHeaders(headers, true)) == null)
        .isEqualTo(isAccepted);
  }
}
