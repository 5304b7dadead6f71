package io.raftgraph.server.security;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeedDigestsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String TOKEN_HASH = AccessTokens.hashToken("secret");

  private long nowNs;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replyOfASeedExpiresOnAnEmptyOrMovedNode(boolean isMoved) {
    Authenticator authenticator =
        new Authenticator(
            Optional.of(TOKEN_HASH), new CredentialLease(TIMEOUT, () -> nowNs), false);
    if (isMoved) {
      authenticator.updateCredentials(List.of());
    }
    authenticator.updateSeedAdminDigests(List.of(AccessTokens.hashToken(TOKEN_HASH)));
    assertThatCode(() -> authenticator.authenticateWithSeed("Bearer secret"))
        .doesNotThrowAnyException();

    nowNs += TIMEOUT.toNanos();

    assertThatThrownBy(() -> authenticator.authenticateWithSeed("Bearer secret"))
        .hasMessageStartingWith("UNAVAILABLE");
  }
}
