package io.raftgraph.cypher.error;

/** The cause of a failure. Syntax errors carry the names that the openCypher TCK gives them. */
public enum ErrorKind {
  UNEXPECTED_SYNTAX,
  INVALID_NUMBER_LITERAL,
  INTEGER_OVERFLOW,
  FLOATING_POINT_OVERFLOW,
  INVALID_UNICODE_LITERAL,
  INVALID_UNICODE_CHARACTER,
  INVALID_RELATIONSHIP_PATTERN,
  INVALID_CLAUSE_COMPOSITION,
  UNDEFINED_VARIABLE,
  VARIABLE_ALREADY_BOUND,
  VARIABLE_TYPE_CONFLICT,
  RELATIONSHIP_UNIQUENESS_VIOLATION,
  NO_SINGLE_RELATIONSHIP_TYPE,
  REQUIRES_DIRECTED_RELATIONSHIP,
  CREATING_VAR_LENGTH,
  INVALID_PARAMETER_USE,
  INVALID_DELETE,
  INVALID_ARGUMENT_TYPE,
  INVALID_NUMBER_OF_ARGUMENTS,
  UNKNOWN_FUNCTION,
  INVALID_AGGREGATION,
  NESTED_AGGREGATION,
  AMBIGUOUS_AGGREGATION_EXPRESSION,
  NON_CONSTANT_EXPRESSION,
  NEGATIVE_INTEGER_ARGUMENT,
  COLUMN_NAME_CONFLICT,
  NO_EXPRESSION_ALIAS,
  NO_VARIABLES_IN_SCOPE,
  DIFFERENT_COLUMNS_IN_UNION,
  /** The statement exceeds a limit on its length or nesting. */
  STATEMENT_TOO_COMPLEX,
  /** Valid Cypher that is outside the supported subset. The message names the feature. */
  UNSUPPORTED("ClientError.Statement.UnsupportedOperationError"),
  PROCEDURE_NOT_FOUND("ClientError.Procedure.ProcedureNotFound"),
  MISSING_PARAMETER("ClientError.Statement.ParameterMissing"),
  TYPE_ERROR("ClientError.Statement.TypeError"),
  ARGUMENT_ERROR("ClientError.Statement.ArgumentError"),
  ARITHMETIC_ERROR("ClientError.Statement.ArithmeticError"),
  SEMANTIC_ERROR("ClientError.Statement.SemanticError"),
  ENTITY_NOT_FOUND("ClientError.Statement.EntityNotFound"),
  CONSTRAINT_VIOLATION("ClientError.Schema.ConstraintValidationFailed"),
  INDEX_EXISTS("ClientError.Schema.EquivalentSchemaRuleAlreadyExists"),
  INDEX_NOT_FOUND("ClientError.Schema.IndexNotFound"),
  /** A budget is exhausted. It is not transient, because a driver's retry would fail again. */
  LIMIT_EXCEEDED("ClientError.Statement.ArgumentError"),
  TIMED_OUT("ClientError.Transaction.TransactionTimedOut"),
  CANCELLED("ClientError.Transaction.Terminated"),
  /** The transaction has several deciding vertices, and does not allow a partial result. */
  NOT_ATOMIC("ClientError.Statement.UnsupportedOperationError"),
  /** An expected version did not match, and nothing was applied. Drivers retry it. */
  WRITE_CONFLICT("TransientError.Transaction.Outdated"),
  /** A transaction's options are invalid, or a call is not allowed in the session's state. */
  INVALID_REQUEST("ClientError.Request.Invalid"),
  INVALID_BOOKMARK("ClientError.Transaction.InvalidBookmark"),
  /** A read-only transaction has a writing statement. */
  READ_ONLY("ClientError.Statement.AccessMode"),
  UNAUTHENTICATED("ClientError.Security.Unauthorized"),
  PERMISSION_DENIED("ClientError.Security.Forbidden"),
  /** A shard or this node cannot serve the request now, and nothing was applied. */
  UNAVAILABLE("TransientError.General.DatabaseUnavailable"),
  /** The request was refused under load, and nothing was applied. */
  OVERLOADED("TransientError.Request.NoThreadsAvailable"),
  /** Some writes were applied, and others were not. The message says which. */
  PARTIALLY_APPLIED("DatabaseError.Transaction.TransactionCommitFailed"),
  /** The commit may have been applied, so a driver must not run the transaction again. */
  OUTCOME_UNKNOWN("DatabaseError.Transaction.TransactionCommitFailed"),
  /** A defect of the server ended a transaction that has sent no write. */
  INTERNAL("DatabaseError.General.UnknownError");

  private final String statusCode;

  ErrorKind() {
    this("ClientError.Statement.SyntaxError");
  }

  ErrorKind(String statusCode) {
    this.statusCode = "Neo." + statusCode;
  }

  /** Returns the code for a Bolt {@code FAILURE} message. */
  public String getStatusCode() {
    return statusCode;
  }

  /** Returns whether nothing was applied, and drivers run the transaction again. */
  public boolean isTransient() {
    return statusCode.startsWith("Neo.TransientError.");
  }

  public boolean mayHaveWritten() {
    return this == PARTIALLY_APPLIED || this == OUTCOME_UNKNOWN;
  }
}
