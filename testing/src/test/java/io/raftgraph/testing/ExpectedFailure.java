package io.raftgraph.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a {@code @Test} that asserts the correct behaviour for an open bug. A failed assertion
 * reports the test as skipped. The test fails if it passes or throws anything else.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.Interceptor.class)
public @interface ExpectedFailure {
  /** The bug, as the README's known issues describe it. */
  String value();

  /** Inverts the result of the test method. */
  final class Interceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> invocation,
        ReflectiveInvocationContext<Method> method,
        ExtensionContext context)
        throws Throwable {
      String bug = method.getExecutable().getAnnotation(ExpectedFailure.class).value();
      try {
        invocation.proceed();
      } catch (AssertionError error) {
        Assumptions.abort("Known issue: " + bug + ": " + error.getMessage());
      }
      Assertions.fail("The test passes. Remove @ExpectedFailure and the known issue: " + bug);
    }
  }
}
