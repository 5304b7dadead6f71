package io.raftgraph.cypher.parser;

import io.raftgraph.cypher.ast.Statement;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.error.Position;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.ParseCancellationException;
import org.neo4j.cypher.internal.parser.v5.Cypher5Lexer;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.StatementContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.StatementsContext;

/** Parses one statement. It is thread-safe. */
public final class StatementParser {
  /** The longest statement, in UTF-16 code units. */
  public static final int MAX_LENGTH = 128 * 1024;

  /** The deepest nesting of parentheses, brackets and braces. */
  public static final int MAX_NESTING = 48;

  private StatementParser() {}

  public static Statement parse(String text) {
    if (text.length() > MAX_LENGTH) {
      throw new CypherException(
          ErrorKind.STATEMENT_TOO_COMPLEX,
          "The statement has "
              + text.length()
              + " characters, and the limit is "
              + MAX_LENGTH
              + "; pass data as parameters",
          new Position(1, 1, 0));
    }
    Cypher5Lexer lexer = new Cypher5Lexer(CharStreams.fromString(text));
    lexer.removeErrorListeners();
    CommonTokenStream tokens = new CommonTokenStream(lexer);
    tokens.fill();
    checkTokens(tokens.getTokens());
    Token first = tokens.LT(1);
    String prefix = first.getText().toUpperCase(Locale.ROOT);
    if (prefix.equals("PROFILE") || prefix.equals("CYPHER")) {
      throw CypherException.createUnsupported("The prefix " + prefix, Syntax.getPosition(first));
    }
    boolean explain = prefix.equals("EXPLAIN");
    if (explain) {
      tokens.consume();
    }
    List<StatementContext> statements = parseTokens(tokens).statement();
    if (statements.size() > 1) {
      throw Syntax.createUnsupported("More than one statement in a request", statements.get(1));
    }
    StatementContext statement = statements.getFirst();
    if (statement.periodicCommitQueryHintFailure() != null) {
      throw Syntax.createUnsupported("USING PERIODIC COMMIT", statement);
    }
    if (statement.command() != null) {
      Statement command = CommandConverter.convertCommand(statement.command(), explain);
      if (command != null) {
        return command;
      }
      String keywords =
          tokens.getTokens().stream()
              .filter(
                  token ->
                      token.getChannel() == Token.DEFAULT_CHANNEL
                          && token.getTokenIndex() >= statement.getStart().getTokenIndex())
              .limit(2)
              .map(Token::getText)
              .collect(Collectors.joining(" "));
      throw Syntax.createUnsupported("The command " + CypherException.quote(keywords), statement);
    }
    return new Statement(
        new ClauseConverter().convertQuery(statement.regularQuery()), explain, null);
  }

  /** Tries the fast prediction mode first; only the full one can prove a syntax error. */
  private static StatementsContext parseTokens(CommonTokenStream tokens) {
    int startIndex = tokens.index();
    try {
      return parseTokens(tokens, PredictionMode.SLL);
    } catch (ParseCancellationException _) {
      tokens.seek(startIndex);
    }
    try {
      return parseTokens(tokens, PredictionMode.LL);
    } catch (ParseCancellationException e) {
      Token token =
          e.getCause() instanceof RecognitionException cause
              ? cause.getOffendingToken()
              : tokens.LT(1);
      throw createSyntaxError(tokens.getTokens(), token);
    }
  }

  private static StatementsContext parseTokens(CommonTokenStream tokens, PredictionMode mode) {
    BoundedParser parser = new BoundedParser(tokens);
    parser.removeErrorListeners();
    parser.setErrorHandler(new BailErrorStrategy());
    parser.getInterpreter().setPredictionMode(mode);
    return parser.statements();
  }

  private static void checkTokens(List<Token> tokens) {
    int depth = 0;
    for (Token token : tokens) {
      switch (token.getType()) {
        case Cypher5Lexer.LPAREN, Cypher5Lexer.LBRACKET, Cypher5Lexer.LCURLY -> depth++;
        case Cypher5Lexer.RPAREN, Cypher5Lexer.RBRACKET, Cypher5Lexer.RCURLY ->
            depth = Math.max(0, depth - 1);
        default -> {}
      }
      if (depth > MAX_NESTING) {
        throw new CypherException(
            ErrorKind.STATEMENT_TOO_COMPLEX,
            "The statement nests brackets more than " + MAX_NESTING + " levels deep",
            Syntax.getPosition(token));
      }
    }
  }

  private static CypherException createSyntaxError(List<Token> tokens, Token token) {
    ErrorKind kind = ErrorKind.UNEXPECTED_SYNTAX;
    if (token.getType() == Cypher5Lexer.ARROW_LINE) {
      kind = ErrorKind.INVALID_UNICODE_CHARACTER;
    } else if (isInsideEdgeBrackets(tokens, token)) {
      kind = ErrorKind.INVALID_RELATIONSHIP_PATTERN;
    }
    String message =
        token.getType() == Token.EOF
            ? "Unexpected end of the statement"
            : "Invalid input " + CypherException.quote(token.getText());
    return new CypherException(kind, message, Syntax.getPosition(token));
  }

  private static boolean isInsideEdgeBrackets(List<Token> tokens, Token token) {
    for (int i = token.getTokenIndex() - 1; i > 0; i--) {
      int type = tokens.get(i).getType();
      if (type == Cypher5Lexer.LBRACKET || type == Cypher5Lexer.RBRACKET) {
        return type == Cypher5Lexer.LBRACKET && tokens.get(i - 1).getType() == Cypher5Lexer.MINUS;
      }
    }
    return false;
  }
}
